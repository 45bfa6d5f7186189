//go:build linux

package process

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

// bootPlanMagic starts the metadata of the page file that is the snapshot of an app
// that boots, and includes the format version. A bootPlan in gob follows.
const bootPlanMagic = "CIRRUS BOOT 2\n"

var errNotBootPlan = fmt.Errorf("%w: the file is not a boot plan", driver.ErrCorruptSnapshot)

// bootPlan is all that a host needs to boot an instance. It is stored as the
// snapshot, so it is encrypted and replicated like one, and a wake needs no controller.
type bootPlan struct {
	// These are as in driver.StartDecision.
	Reason          string
	FailsAfterSleep bool

	// These are the fields of driver.BuildSpec.
	Command, Environment []string
	Secrets              []string
	Port                 int
	ReadinessPath        string
	AfterRestorePath     string
	UsesH2C              bool
	BootTimeout          time.Duration

	// QuiescenceTimeout bounds the wait for work that continues after the app
	// listens. It is zero if the build took that work for background work.
	QuiescenceTimeout time.Duration
	// These are as in manifest.
	HasTimerIO, IsNeverQuiescent bool
	// SourceDirectories is the result of sourceVersions.listDirectories for the first boot.
	SourceDirectories string
	// FootprintBytes is the result of measureFootprint.
	FootprintBytes int64
	// IsForkingServer is the result of detectForkingServer.
	IsForkingServer bool
}

func newBootPlan(spec *driver.BuildSpec) bootPlan {
	return bootPlan{
		Command: spec.Command, Environment: spec.Environment, Secrets: spec.Secrets, Port: spec.Port, ReadinessPath: spec.ReadinessPath,
		AfterRestorePath: spec.AfterRestorePath, UsesH2C: spec.UsesH2C, BootTimeout: cmp.Or(spec.BootTimeout, defaultBootTimeout),
	}
}

// copyMeasurements sets the fields of target that describe the app's behavior.
func (p *bootPlan) copyMeasurements(target *manifest) {
	target.IsForkingServer = p.IsForkingServer
	target.HasTimerIO, target.IsNeverQuiescent = p.HasTimerIO, p.IsNeverQuiescent
}

func writeBootPlan(path string, key driver.EncryptionKey, plan *bootPlan) error {
	metadata := bytes.NewBufferString(bootPlanMagic)
	if err := gob.NewEncoder(metadata).Encode(plan); err != nil {
		return fmt.Errorf("encode the boot plan: %w", err)
	}
	writer, err := pagefile.Create(path, key)
	if err != nil {
		return err
	}
	return writer.Finish(metadata.Bytes())
}

func readBootPlan(path string, key driver.EncryptionKey) (*bootPlan, error) {
	reader, err := pagefile.Open(path, key)
	if err != nil {
		return nil, classifyError(err)
	}
	defer reader.Close()
	body, hasMagic := bytes.CutPrefix(reader.Metadata(), []byte(bootPlanMagic))
	if !hasMagic {
		return nil, errNotBootPlan
	}
	plan := &bootPlan{}
	if err := gob.NewDecoder(bytes.NewReader(body)).Decode(plan); err != nil {
		return nil, fmt.Errorf("%w: read the boot plan %s: %w", driver.ErrCorruptSnapshot, path, err)
	}
	return plan, nil
}
