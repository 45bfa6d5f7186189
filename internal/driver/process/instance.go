//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/crashwatch"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// crashReportDuration is how long IsCrashing stays true after it finds that a
// worker has ended, so that it covers all of that worker's connections.
const crashReportDuration = 250 * time.Millisecond

// instance implements driver.Instance, for clones and for booted apps.
type instance struct {
	sandbox          *sandbox.Sandbox
	snapshot         *snapshot
	origin           instanceOrigin
	log              *instanceLog
	output           outputFilter
	address          netip.AddrPort // of the app's listener; constant once restored is closed
	restored, exited chan struct{}
	wakeEnded        chan struct{}
	createTime       time.Time
	// waitForSandbox is Sandbox.Wait for several callers.
	waitForSandbox func() error
	wakeEndOnce    sync.Once
	workers        workerHistory
	crashes        *crashwatch.Tracker
	sockets        *sandbox.SocketInspector
	stopYielding   atomic.Pointer[context.CancelFunc] // see setBackground

	mutex          sync.Mutex
	hasGracePeriod bool // the first Stop had one
	isStopping     bool
	exitError      error
	endObservedAt  map[int]time.Time // by pid: when IsCrashing first saw that the process had ended
}

// createInstance returns an instance whose app has not started.
func (d *Driver) createInstance(ctx context.Context, source *snapshot, spec driver.RestoreSpec, options restoreOptions) (*instance, error) {
	getPool := d.admitSandbox
	if options.isResume {
		getPool = d.getPool // admitSandbox would refuse the result of reserveForIdleResume
	}
	pool, err := getPool()
	if err != nil {
		return nil, classifyError(err)
	}
	log := &instanceLog{sink: spec.Log}
	box, err := pool.Create(ctx, buildSandboxSpec(source, spec, options, log))
	if err != nil {
		return nil, classifyError(err)
	}
	return &instance{
		sandbox: box, snapshot: source, log: log, origin: instanceOrigin{driver: d, spec: spec, reservation: options.reservation},
		output:   outputFilter{sink: log.writeChunk, secrets: source.ListSecrets(), withheld: make(chan []byte, 1), inherited: options.withheldOutput},
		restored: make(chan struct{}), exited: make(chan struct{}), waitForSandbox: sync.OnceValue(box.Wait),
		wakeEnded: make(chan struct{}),
	}, nil
}

func (i *instance) getPort() int { return i.snapshot.manifest.getPort() }

// startMonitoring must directly precede the start of the app.
func (i *instance) startMonitoring() {
	reportCreated(i.sandbox, i.origin.spec, i.restored)
	i.createTime = time.Now()
	i.trackCrashes(i.origin.driver.processMonitor)
}

func (i *instance) stopMonitoring() {
	i.crashes.Close()
	i.sockets.Close()
}

// supervise owns the sandbox until its release. completeStart returns the result of the restore or boot.
func (i *instance) supervise(completeStart func() error) {
	if i.origin.spec.IsBackground {
		_ = i.sandbox.SetCPUWeight(1) // only an optimization
		i.setBackground(true)
	}
	waitForOutput := i.forwardOutput()
	restoreError := completeStart()
	readyTime := readFileClock()
	if restoreError == nil {
		close(i.restored)
		if !i.crashes.SeesEveryProcess() {
			i.crashes.DiscoverProcesses()
		}
	} else {
		i.sandbox.SendSignal(unix.SIGKILL)
	}
	exitError := i.waitForSandbox()
	i.stopMonitoring()
	waitForOutput()
	if restoreError == nil && !i.origin.isSuspended.Load() {
		i.reportDiscardedFiles(readyTime)
		i.logExit(exitError)
	}
	i.log.close()
	i.sandbox.Release()
	i.origin.reservation.releaseMemory()

	i.mutex.Lock()
	switch {
	case restoreError != nil && errors.Is(exitError, sandbox.ErrMemoryLimit):
		i.exitError = fmt.Errorf("%w: %w", driver.ErrRestoreFailed, exitError)
	case restoreError != nil:
		i.exitError = fmt.Errorf("%w: %w", driver.ErrRestoreFailed, classifyError(restoreError))
	case !i.isStopping && !i.origin.isSuspended.Load(): // A checkpoint kills the app before Suspend calls Stop.
		i.exitError = exitError
	}
	i.mutex.Unlock()
	close(i.exited)
	i.setBackground(false)
	i.snapshot.layer.removeInstance()
}

// logExit records the status of every exit, because ExitError omits that of an instance that is stopping.
func (i *instance) logExit(status error) {
	i.mutex.Lock()
	isStopping, hasGracePeriod := i.isStopping, i.hasGracePeriod
	i.mutex.Unlock()
	slog.Info("an instance exited", "project", i.origin.spec.Project, "snapshot", i.origin.spec.SnapshotPath, "status", status,
		"is_stopping", isStopping, "has_grace_period", hasGracePeriod, "age", time.Since(i.createTime))
}

func (i *instance) waitRestored(ctx context.Context) error {
	select {
	case <-i.restored:
		return nil
	case <-i.exited:
		return i.ExitError()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (i *instance) newClient() appClient {
	return appClient{i.sandbox, i.address, i.snapshot.manifest.UsesH2C}
}

// Connect implements driver.Instance.
func (i *instance) Connect() (int, error) {
	socket, err := i.sandbox.Connect(i.address)
	if errors.Is(err, sandbox.ErrExited) {
		return -1, driver.ErrInstanceExited
	} else if err != nil {
		return -1, classifyError(err)
	}
	return socket, nil
}

// Restored implements driver.Instance.
func (i *instance) Restored() <-chan struct{} { return i.restored }

// AbortRestore implements driver.Instance.
func (i *instance) AbortRestore() { i.sandbox.AbortRestore() }

// ReadCPUTime implements driver.Instance.
func (i *instance) ReadCPUTime() time.Duration { return i.sandbox.ReadCPUTime() }

// Exited implements driver.Instance.
func (i *instance) Exited() <-chan struct{} { return i.exited }

// ExitError implements driver.Instance.
func (i *instance) ExitError() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.exitError
}

func (i *instance) killAndWait() {
	i.Stop(0)
	<-i.exited
}

func (i *instance) hasRootEnded(processes map[int]sandbox.TaskStatus) bool {
	root, exists := processes[image.RootPID]
	return !exists || root.IsExiting
}

// IsCrashing implements driver.Instance.
func (i *instance) IsCrashing() bool {
	processes := i.sandbox.ListProcesses()
	if i.hasRootEnded(processes) {
		return true
	}
	var ended []int
	for pid, process := range processes {
		if process.IsExiting && process.WaitStatus != 0 {
			ended = append(ended, pid)
		}
	}
	// A parent may already have reaped a crashed worker, and with it the status.
	// That is detectable only for the long-lived processes of the snapshot.
	for _, pid := range i.snapshot.manifest.PIDs {
		if _, exists := processes[pid]; !exists {
			ended = append(ended, pid)
		}
	}

	i.mutex.Lock()
	defer i.mutex.Unlock()
	now, previous, isCrashing := time.Now(), i.endObservedAt, false
	i.endObservedAt = make(map[int]time.Time, len(ended))
	for _, pid := range ended {
		i.endObservedAt[pid] = cmp.Or(previous[pid], now)
		isCrashing = isCrashing || now.Sub(i.endObservedAt[pid]) < crashReportDuration
	}
	return isCrashing
}
