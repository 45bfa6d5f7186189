//go:build linux

package process

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/layer"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/util/intern"
)

// manifest is the first line of an image's attachment, in JSON. The rest is the
// boot layer: the changes that the app made to its directory before the checkpoint.
type manifest struct {
	Version          int    `json:"version"`
	AfterRestorePath string `json:"after_restore_path,omitempty"`
	UsesH2C          bool   `json:"uses_h2c,omitempty"`
	// Port is as in driver.BuildSpec.
	Port int `json:"port,omitempty"`
	// HasOwnRoot means that the app runs in an image, and uses no file of the host.
	HasOwnRoot bool `json:"has_own_root,omitempty"`
	// PIDs are the app's processes, as numbered inside the sandbox.
	PIDs  []int                `json:"pids"`
	Start driver.StartDecision `json:"start"`
	// IsForkingServer is the result of detectForkingServer.
	IsForkingServer bool `json:"is_forking_server,omitempty"`
	// IsLayerConfidential means that the boot layer may contain secrets.
	IsLayerConfidential bool `json:"is_layer_confidential,omitempty"`
	// ConnectionCount is the number of outbound connections in the image.
	ConnectionCount int `json:"connection_count,omitempty"`
	// HasTimerIO is wakeObservation.hasTimerIO of this image or an earlier generation.
	HasTimerIO bool `json:"has_timer_io,omitempty"`
	// IsNeverQuiescent means that the build stopped waiting for the end of the app's work.
	IsNeverQuiescent bool `json:"is_never_quiescent,omitempty"`
	// FootprintBytes is the result of measureFootprint.
	FootprintBytes int64 `json:"footprint_bytes,omitempty"`
}

func (m *manifest) getPort() int { return cmp.Or(m.Port, defaultPort) }

// storedManifest adds what snapshots cannot share.
type storedManifest struct {
	manifest
	Secrets  []byte `json:"secrets,omitempty"` // a secretList
	Hostname string `json:"hostname,omitempty"`
	// SystemSources is the result of findSystemSources.
	SystemSources sourceVersions `json:"system_sources,omitempty"`
}

// secretList holds values that each end with NUL, which no environment variable can contain.
type secretList string

func newSecretList(secrets []string) secretList {
	return secretList(strings.Join(append(slices.Clip(secrets), ""), "\x00"))
}

func writeAttachment(output io.Writer, stored storedManifest, upper *os.Root, ids userns.Range) error {
	if err := json.NewEncoder(output).Encode(stored); err != nil {
		return err
	}
	return layer.Archive(output, upper, sandbox.ScratchBytes, ids)
}

// snapshot implements driver.Snapshot.
type snapshot struct {
	metadata *image.Metadata // nil in the mode driver.StartBoot
	manifest *manifest       // shared between snapshots
	layer    *extractedLayer // nil if the app's directory has no layer above the artifact
	secrets  secretList
	// hostnames.Own is empty unless the snapshot is that of a suspended instance.
	hostnames sandbox.Hostnames
	sources   *sourceWatch
	// trialResult is nil until the sleep trial of a suspended instance has ended.
	trialResult atomic.Pointer[wakeObservation]
	// hasUnansweredTimer means that the latest wait for overdue timers ended with a reply outstanding.
	hasUnansweredTimer atomic.Bool
	// lastLoadBytes is what the pager loaded for the latest wake.
	lastLoadBytes atomic.Int64
	// hasUpperArchive means that each restore extracts the attachment's files into its own sandbox.
	hasUpperArchive bool
}

// CopyHistory implements snapshots.HistoryKeeper.
func (s *snapshot) CopyHistory(previous driver.Snapshot) {
	source := previous.(*snapshot)
	s.hasUnansweredTimer.Store(source.hasUnansweredTimer.Load())
	s.lastLoadBytes.Store(source.lastLoadBytes.Load())
}

// OpenSnapshot implements driver.Driver.
func (d *Driver) OpenSnapshot(path string, key driver.EncryptionKey) (driver.Snapshot, error) {
	opened, err := d.openSnapshot(path, key)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (d *Driver) openSnapshot(path string, key driver.EncryptionKey) (*snapshot, error) {
	if plan, err := readBootPlan(path, key); err == nil {
		start := driver.StartDecision{Mode: driver.StartBoot, Reason: plan.Reason, FailsAfterSleep: plan.FailsAfterSleep, BootTimeout: plan.BootTimeout}
		return &snapshot{manifest: intern.ShareValue(manifest{Start: start, FootprintBytes: plan.FootprintBytes}), secrets: newSecretList(plan.Secrets)}, nil
	} else if !errors.Is(err, errNotBootPlan) {
		return nil, err
	}
	verified, err := image.Open(path, key)
	if err != nil {
		return nil, classifyError(err)
	}
	opened := &snapshot{metadata: verified.Metadata}
	err = readAttachment(verified, func(decoded storedManifest, archive io.Reader) (err error) {
		opened.manifest, opened.secrets = intern.ShareValue(decoded.manifest), secretList(decoded.Secrets)
		opened.hostnames.AtBoot = decoded.Hostname
		if opened.sources, err = newSourceWatch(decoded.SystemSources); err != nil {
			return err
		}
		if archive != nil && !decoded.IsLayerConfidential {
			opened.layer, err = d.layers.extractToDisk(archive)
		}
		opened.hasUpperArchive = archive != nil && opened.layer == nil
		if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
			return nil // The extracted layer only makes wakes faster.
		}
		return err
	})
	return opened, classifyError(err)
}

// readAttachment calls consume with the manifest and the boot layer of source. archive is nil if that layer is empty.
func readAttachment(source *image.Image, consume func(decoded storedManifest, archive io.Reader) error) error {
	attachment, err := source.OpenAttachment()
	if err != nil {
		return err
	}
	defer attachment.Close()
	reader := bufio.NewReaderSize(attachment, int(min(attachment.Size(), 128<<10)))
	decoded, size, err := decodeManifest(reader)
	if err != nil || decoded.Version != sandboxVersion {
		return fmt.Errorf("%w: %s has no manifest of version %d", image.ErrCorrupt, source.Path, sandboxVersion)
	}
	if attachment.Size() == int64(size) {
		return consume(decoded, nil)
	}
	return consume(decoded, reader)
}

func decodeManifest(attachment *bufio.Reader) (decoded storedManifest, size int, err error) {
	line, err := attachment.ReadBytes('\n')
	if err == nil {
		err = json.Unmarshal(line, &decoded)
	}
	return decoded, len(line), err
}

// classifyError wraps err in the error of package driver that tells the host how to react.
func classifyError(err error) error {
	switch {
	case errors.Is(err, image.ErrCorrupt):
		return fmt.Errorf("%w: %w", driver.ErrDamagedSnapshot, err)
	case errors.Is(err, image.ErrIncompatible):
		return fmt.Errorf("%w: %w", driver.ErrCorruptSnapshot, err)
	case sandbox.IsExhausted(err):
		return fmt.Errorf("%w: %w", driver.ErrNoCapacity, err)
	}
	return err
}

func (s *snapshot) getImage(spec driver.RestoreSpec) *image.Image {
	return &image.Image{Path: spec.SnapshotPath, Key: spec.EncryptionKey, WorkingSetPath: spec.WorkingSetPath, Metadata: s.metadata}
}

// describeRestore returns the argument of Sandbox.StartRestore.
func (s *snapshot) describeRestore(spec driver.RestoreSpec, mode plan.Mode) sandbox.Snapshot {
	stored := sandbox.Snapshot{Image: s.getImage(spec), Mode: mode, ExpectedLoadBytes: s.lastLoadBytes.Load()}
	if s.hasUpperArchive {
		stored.ReadUpperArchive = func(extract func(io.Reader) error) error {
			return readAttachment(s.getImage(spec), func(_ storedManifest, archive io.Reader) error { return extract(archive) })
		}
	}
	return stored
}

// GetStartDecision implements driver.Snapshot.
func (s *snapshot) GetStartDecision() driver.StartDecision { return s.manifest.Start }

// ListSecrets implements driver.Snapshot.
func (s *snapshot) ListSecrets() []string {
	values := strings.Split(string(s.secrets), "\x00")
	return values[:len(values)-1]
}

// GetExtractedBytes implements driver.Snapshot.
func (s *snapshot) GetExtractedBytes() int64 {
	if s.layer == nil {
		return 0
	}
	return s.layer.diskBytes
}

// GetExtractedInodes implements driver.Snapshot.
func (s *snapshot) GetExtractedInodes() int64 {
	if s.layer == nil {
		return 0
	}
	return s.layer.inodeCount
}

// RepairFiles implements snapshots.Repairer.
func (s *snapshot) RepairFiles(intact driver.Snapshot) error {
	if source := intact.(*snapshot).layer; source != nil && s.layer != nil {
		return s.layer.repairFiles(source)
	}
	return nil
}

// Close implements driver.Snapshot.
func (s *snapshot) Close() error { return s.layer.close() }
