//go:build linux

package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/sandbox/artifactfs"
	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
	"cirrus.example/cirrus/internal/driver/sandbox/resourceview"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/snapshot/pager"
	"cirrus.example/cirrus/internal/driver/syscallvm"
	"cirrus.example/cirrus/internal/model/imagefs"
)

// ErrPoolClosed is returned by a pool after Close.
var ErrPoolClosed = errors.New("the sandbox pool is closed")

// Config configures a Pool.
type Config struct {
	// RootDirectory and BindPaths come from BuildRoot.
	RootDirectory string
	BindPaths     []string
	// IdentityPath is the file to write for WaitForPredecessor.
	IdentityPath string
	IsPrivileged bool
	Cgroups      *cgroup.Tree  // nil: no resource limits
	Proxy        *egress.Proxy // nil: no outbound traffic
	// ArtifactReader, if set, serves the lowest layer of the app's directory, where the kernel supports package artifactfs.
	ArtifactReader driver.ArtifactReader
	// ImageReader is required for Root.Image, as are ArtifactReader and that support.
	ImageReader imagefs.Reader
	// DefaultLimits are set ahead of time, so that most wakes write no cgroup file.
	DefaultLimits cgroup.Limits
	// DescriptorLimit is the host's RLIMIT_NOFILE.
	DescriptorLimit int
	// SurplusTimeout is how long a sandbox beyond the reserve stays in the pool.
	SurplusTimeout time.Duration
	// CanGrowReserve reports whether the machine has room for a sandbox that
	// nobody is waiting for.
	CanGrowReserve func() bool
	Logger         *slog.Logger
}

// Pool keeps sandboxes that are ready for a restore. While idle it runs no timer.
type Pool struct {
	config             Config
	host               resourceview.Host
	supervisor         *supervisor
	pager              *pager.Pager
	artifacts          *artifactfs.Filesystem // nil if sandboxes read artifacts directly
	stopEgressWatchdog func()                 // nil without Config.Proxy
	access             namespaceAccess
	idAllocator        *userns.Allocator            // nil on an unprivileged host
	firstPrograms      [useCount]*syscallvm.Program // create a slot's first sandbox
	recycleProgram     *syscallvm.Program           // creates each later one
	permits            *permits
	weightExtensions   *rate.Limiter
	// The kernel allocates the lowest free descriptor, so one above
	// scarceDescriptor shows that the host is near its limit.
	scarceDescriptor int
	context          context.Context // cancelled, under mutex, by Close
	cancel           context.CancelFunc
	closeOnce        sync.Once
	slots            sync.WaitGroup // counts each slot from before its creation until its destruction
	drainingCount    atomic.Int64   // released sandboxes for which waitUntilDrained has not returned

	mutex         sync.Mutex
	idle          []idleSandbox // oldest first; empty if there are waiters
	waiters       []chan acquisition
	creatingCount int // slots being created for waiters
	refillerCount int
	drainedSlots  []*slot // waiting for a recycler
	recyclerCount int
	pressureTime  time.Time // when descriptors were last scarce
	reserveCount  int
	shrinkTimer   *time.Timer // nil unless there is a surplus
}

type idleSandbox struct {
	sandbox *Sandbox
	since   time.Time
}

type acquisition struct {
	sandbox *Sandbox
	err     error
}

// NewPool starts the supervisor and tests one sandbox. If the machine lacks a
// feature, the error names it and the remedy.
func NewPool(config Config) (*Pool, error) {
	host, err := resourceview.ReadHost()
	if err != nil {
		return nil, fmt.Errorf("read the machine's CPU description: %w", err)
	}
	supervisor, err := startSupervisor(context.Background(), config.IsPrivileged, config.RootDirectory, config.BindPaths)
	if err != nil {
		return nil, addRemedy(err)
	}
	p := &Pool{config: config, host: host, supervisor: supervisor, access: delegatedAccess{supervisor}, scarceDescriptor: config.DescriptorLimit * 9 / 10}
	p.pager = pager.Start(pager.Config{
		IsPrivileged: config.IsPrivileged, WatchedPID: supervisor.watchdogProcess.Pid, OnFailure: supervisor.killWatchdog, Logger: config.Logger,
	})
	p.buildForkPrograms()
	p.permits = newPermits(getDefaultPermitCount(), permitTimeout)
	p.weightExtensions = newWeightExtensionLimiter()
	p.context, p.cancel = context.WithCancel(context.Background())
	if config.IsPrivileged {
		p.access = directAccess{}
		if p.idAllocator, err = userns.OpenAllocator(userns.LockPath); err != nil {
			p.Close()
			return nil, err
		}
	}
	if err := supervisor.recordIdentity(config.IdentityPath); err != nil {
		p.Close()
		return nil, err
	}
	if config.Proxy != nil {
		p.stopEgressWatchdog, err = config.Proxy.StartWatchdog(supervisor.watchdogProcess.Pid, config.DescriptorLimit)
		if err != nil {
			p.Close()
			return nil, err
		}
	}
	if err := p.detectFeatures(); err != nil {
		p.Close()
		return nil, addRemedy(err)
	}
	if config.ArtifactReader != nil {
		p.startArtifactFilesystem()
	}
	return p, nil
}

func (p *Pool) startArtifactFilesystem() {
	var err error
	p.artifacts, err = artifactfs.Start(artifactfs.Config{
		IsPrivileged: p.config.IsPrivileged, WatchedPID: p.supervisor.watchdogProcess.Pid, OnFailure: p.supervisor.killWatchdog,
		Reader: p.config.ArtifactReader, ImageReader: p.config.ImageReader, GeneratedFiles: listGeneratedImageFiles(),
		Logger: cmp.Or(p.config.Logger, slog.Default()),
	})
	if err != nil {
		slog.Warn("the host cannot run images, instances read their files unverified, and only the scrub finds corruption; use Linux 6.15 with /dev/fuse, or a filesystem with data checksums", "error", err)
	}
}

func (p *Pool) detectFeatures() error {
	if _, err := openHostNetwork(); err != nil {
		return fmt.Errorf("open the host's network namespace: %w", err)
	}
	root := Root{ArtifactDirectory: filepath.Join(p.config.RootDirectory, rootfs.AppDirectory)}
	sandbox, err := p.Create(p.context, Spec{StartMethod: StartByBoot, Limits: p.config.DefaultLimits, Root: root})
	if err == nil {
		sandbox.Discard()
	}
	return err
}

func (p *Pool) acquireSandbox(ctx context.Context, limits cgroup.Limits) (*Sandbox, error) {
	sandbox, err := p.takeSandbox(ctx)
	if err != nil {
		return nil, err
	}
	if sandbox.activate(limits) == nil {
		return sandbox, nil
	}
	// The sandbox was killed while idle, or earlier tenants' page cache keeps its
	// cgroup above the new limit.
	p.destroySandbox(sandbox)
	return p.createWithLimits(limits, useForRestore)
}

func (p *Pool) createWithLimits(limits cgroup.Limits, use sandboxUse) (*Sandbox, error) {
	p.mutex.Lock()
	if p.context.Err() != nil {
		p.mutex.Unlock()
		return nil, ErrPoolClosed
	}
	p.slots.Add(1)
	p.mutex.Unlock()
	sandbox, err := p.createSandbox(use)
	if err != nil {
		return nil, err
	}
	if err := sandbox.activate(limits); err != nil {
		p.destroySandbox(sandbox)
		return nil, err
	}
	return sandbox, nil
}

// createSandbox creates a sandbox in a new slot, which p.slots already counts.
func (p *Pool) createSandbox(use sandboxUse) (*Sandbox, error) {
	s, err := p.createSlot(p.context)
	if err != nil {
		p.slots.Done()
		return nil, err
	}
	sandbox, err := p.forkSandbox(p.context, s, use)
	if err != nil {
		p.destroySlot(s)
	}
	return sandbox, err
}

// destroySandbox frees an unused sandbox, whose init exits when its channel closes.
func (p *Pool) destroySandbox(sandbox *Sandbox) {
	sandbox.close()
	p.destroySlot(sandbox.slot)
}

func (p *Pool) destroySlot(s *slot) {
	defer p.slots.Done()
	if err := s.destroy(); err != nil && p.context.Err() == nil {
		p.config.Logger.Warn("cannot remove a sandbox's cgroup", "error", err)
	}
}

// SetSurvivalDeadline makes the kernel kill every sandbox when CLOCK_BOOTTIME
// reaches bootTime.
func (p *Pool) SetSurvivalDeadline(bootTime time.Duration) error {
	return p.supervisor.setDeadline(bootTime)
}

// HasFailed reports whether all sandboxes were killed, by the survival deadline
// or from outside. Such a pool can only be closed.
func (p *Pool) HasFailed() bool { return p.supervisor.hasExited() }

// Close kills every sandbox, and returns once their owners have released them.
// It first lets the relays of exited apps finish. A second call only waits for the first.
func (p *Pool) Close() { p.closeOnce.Do(p.close) }

func (p *Pool) close() {
	for deadline := time.Now().Add(uploadDrainTimeout); p.drainingCount.Load() > 0 && !p.HasFailed() && time.Now().Before(deadline); {
		time.Sleep(shutdownPollInterval)
	}
	p.mutex.Lock()
	p.cancel()
	for _, entry := range p.idle {
		go p.destroySandbox(entry.sandbox)
	}
	for _, waiter := range p.waiters {
		waiter <- acquisition{err: ErrPoolClosed}
	}
	p.idle, p.waiters = nil, nil
	if p.shrinkTimer != nil {
		p.shrinkTimer.Stop()
	}
	p.mutex.Unlock()
	if p.stopEgressWatchdog != nil {
		p.stopEgressWatchdog()
	}
	p.supervisor.close()
	p.slots.Wait()
	if p.idAllocator != nil {
		p.idAllocator.Close()
	}
	var closing sync.WaitGroup // Each waits for its own sentinel.
	if p.artifacts != nil {
		closing.Go(p.artifacts.Close)
	}
	p.pager.Close()
	closing.Wait()
}
