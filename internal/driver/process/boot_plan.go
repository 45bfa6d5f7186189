//go:build linux

package process

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

// bootPlanMagic starts the snapshot file of an app that boots, and includes the
// format version. The SHA-256 of the rest follows, and then a bootPlan in gob.
const bootPlanMagic = "CIRRUS BOOT 1\n"

var errNotBootPlan = fmt.Errorf("%w: the file is not a boot plan", driver.ErrCorruptSnapshot)

// bootPlan is all that a host needs to boot an instance. It is stored as the
// snapshot, so it is encrypted and replicated like one, and a wake needs no controller.
type bootPlan struct {
	Reason string

	// These are the fields of driver.BuildSpec.
	Command, Environment []string
	ReadinessPath        string
	AfterRestorePath     string
	UsesH2C              bool
	BootTimeout          time.Duration

	// LoadingPath, if set, answered 503 for a while during the build.
	LoadingPath string
	// QuiescenceTimeout bounds the wait for work that continues after the app
	// listens. It is zero if the build took that work for background work.
	QuiescenceTimeout time.Duration
}

// hasProbePath reports whether a request shows when a booted instance can serve.
func (p *bootPlan) hasProbePath() bool { return p.ReadinessPath != "" || p.LoadingPath != "" }

func writeBootPlan(path string, plan *bootPlan) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(plan); err != nil {
		return fmt.Errorf("encode the boot plan: %w", err)
	}
	checksum := sha256.Sum256(body.Bytes())
	return os.WriteFile(path, slices.Concat([]byte(bootPlanMagic), checksum[:], body.Bytes()), 0o600)
}

func readBootPlan(path string) (*bootPlan, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", driver.ErrCorruptSnapshot, err)
	} else if err != nil {
		return nil, classifyError(err)
	}
	defer file.Close()
	var header [len(bootPlanMagic) + sha256.Size]byte
	_, err = io.ReadFull(file, header[:])
	checksum, hasMagic := bytes.CutPrefix(header[:], []byte(bootPlanMagic))
	if err != nil || !hasMagic {
		return nil, errNotBootPlan
	}
	plan := &bootPlan{}
	body, err := io.ReadAll(file)
	if err == nil && sha256.Sum256(body) != [sha256.Size]byte(checksum) {
		err = errors.New("checksum mismatch")
	}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(body)).Decode(plan)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: read the boot plan %s: %w", driver.ErrCorruptSnapshot, path, err)
	}
	return plan, nil
}
