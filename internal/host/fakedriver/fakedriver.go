// Package fakedriver is a driver.Driver for the host's unit tests. Its snapshot
// is the app's environment and a checksum, and its instances have no process.
package fakedriver

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

// Driver implements the methods that the host's packages call. Set its fields before use.
type Driver struct {
	driver.Driver
	Class string
	// Start is the decision of every snapshot.
	Start driver.StartDecision
	// BeforeBuild and BeforeRestore, if set, can block or fail the operation.
	BeforeBuild   func(driver.BuildSpec) error
	BeforeRestore func(context.Context, *Instance) error

	IsFull        atomic.Bool
	BuildCount    atomic.Int32
	VerifyCount   atomic.Int32
	OpenCount     atomic.Int32 // snapshots that are open
	InstanceCount atomic.Int32 // instances that have not exited
}

// CompatibilityClass returns a name that depends on d.Class.
func (d *Driver) CompatibilityClass() string { return "fake" + d.Class }

// CanRunImages implements driver.Driver.
func (d *Driver) CanRunImages() bool { return true }

// BuildSnapshot writes spec.Environment, spec.Secrets and a checksum that covers the class and the key.
func (d *Driver) BuildSnapshot(_ context.Context, spec driver.BuildSpec) error {
	d.BuildCount.Add(1)
	if d.BeforeBuild != nil {
		if err := d.BeforeBuild(spec); err != nil {
			return err
		}
	}
	content := strings.Join(append([]string{strings.Join(spec.Environment, "\n")}, spec.Secrets...), "\x00")
	return os.WriteFile(spec.OutputPath, d.encodeSnapshot(content, spec.EncryptionKey), 0o600)
}

func (d *Driver) encodeSnapshot(content string, key driver.EncryptionKey) []byte {
	checksum := sha256.Sum256([]byte(d.Class + string(key[:]) + content))
	return append(checksum[:], content...)
}

// OpenSnapshot verifies the checksum.
func (d *Driver) OpenSnapshot(path string, key driver.EncryptionKey) (driver.Snapshot, error) {
	d.VerifyCount.Add(1)
	data, err := os.ReadFile(path)
	if err != nil || len(data) < sha256.Size || !bytes.Equal(data, d.encodeSnapshot(string(data[sha256.Size:]), key)) {
		return nil, driver.ErrCorruptSnapshot
	}
	d.OpenCount.Add(1)
	return snapshot{d, strings.Split(string(data[sha256.Size:]), "\x00")[1:]}, nil
}

type snapshot struct {
	driver  *Driver
	secrets []string
}

func (snapshot) GetExtractedBytes() int64 { return 0 }

func (snapshot) GetExtractedInodes() int64 { return 0 }

func (s snapshot) ListSecrets() []string { return s.secrets }

func (s snapshot) GetStartDecision() driver.StartDecision { return s.driver.Start }

func (s snapshot) Close() error {
	s.driver.OpenCount.Add(-1)
	return nil
}

// SetDormantServiceCount implements driver.Driver.
func (d *Driver) SetDormantServiceCount(int) {}

// ReadMemory reports no headroom if d.IsFull.
func (d *Driver) ReadMemory() driver.Memory {
	if d.IsFull.Load() {
		return driver.Memory{}
	}
	return driver.Memory{HeadroomBytes: 1 << 30}
}

// Restore returns an instance that is already restored, unless it is hung.
func (d *Driver) Restore(ctx context.Context, spec driver.RestoreSpec) (driver.Instance, error) {
	if d.IsFull.Load() {
		return nil, driver.ErrNoCapacity
	}
	instance := &Instance{driver: d, restored: make(chan struct{}), exited: make(chan struct{})}
	if spec.OnCreated != nil {
		spec.OnCreated(instance)
	}
	if d.BeforeRestore != nil {
		if err := d.BeforeRestore(ctx, instance); err != nil {
			return nil, err
		}
	}
	d.InstanceCount.Add(1)
	if !instance.IsHung && !instance.IsReportDelayed {
		close(instance.restored)
	}
	return instance, nil
}

// Instance is the result of Driver.Restore. It accepts no connection.
type Instance struct {
	driver.Instance
	// IsHung, if BeforeRestore sets it, keeps the restore from completing.
	IsHung bool
	// IsReportDelayed keeps a completed restore from closing Restored until AbortRestore is called.
	IsReportDelayed bool
	// SpinStartTime, if BeforeRestore sets it, is the time from which the instance reports the use of one core.
	SpinStartTime time.Time
	// QueuedCount is the number of connections that the app has not accepted.
	QueuedCount int
	// GracePeriod holds the latest argument of Stop.
	GracePeriod atomic.Int64
	// CPUWeight holds the latest factor of SetCPUWeight.
	CPUWeight        atomic.Value
	driver           *Driver
	restored, exited chan struct{}
	exitOnce         sync.Once
	exitError        error
}

// Restored implements driver.Instance.
func (i *Instance) Restored() <-chan struct{} { return i.restored }

// AbortRestore implements driver.Instance.
func (i *Instance) AbortRestore() {
	if i.IsHung {
		i.Exit(driver.ErrRestoreFailed)
	} else if i.IsReportDelayed {
		close(i.restored)
	}
}

// Exited implements driver.Instance.
func (i *Instance) Exited() <-chan struct{} { return i.exited }

// ExitError implements driver.Instance.
func (i *Instance) ExitError() error { return i.exitError }

// Stop ends the instance at once.
func (i *Instance) Stop(gracePeriod time.Duration) {
	i.GracePeriod.Store(int64(gracePeriod))
	i.Exit(nil)
}

// Exit ends the instance with err.
func (i *Instance) Exit(err error) {
	i.exitOnce.Do(func() {
		i.exitError = err
		i.driver.InstanceCount.Add(-1)
		close(i.exited)
	})
}

// ReadCPUTime implements driver.Instance.
func (i *Instance) ReadCPUTime() time.Duration {
	if i.SpinStartTime.IsZero() {
		return 0
	}
	return time.Since(i.SpinStartTime)
}

// ReadCPUUsage implements driver.CPUController.
func (i *Instance) ReadCPUUsage() (driver.CPUUsage, error) {
	return driver.CPUUsage{RunTime: i.ReadCPUTime(), CoreLimit: 1}, nil
}

// SetCPUWeight implements driver.CPUController.
func (i *Instance) SetCPUWeight(factor float64) error {
	i.CPUWeight.Store(factor)
	return nil
}
