// Package driver defines how a host turns an artifact into a snapshot and a
// snapshot into a running instance. The interface assumes nothing about the
// isolation technology: package process implements it with Linux namespaces,
// and a microVM driver could implement it with vsock connections.
package driver

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/model/imagefs"
)

// Driver builds and restores snapshots. All methods are safe for concurrent use.
type Driver interface {
	// CompatibilityClass identifies the CPU, kernel and snapshot format. A
	// snapshot restores only on a driver of the class that built it. The value
	// is a valid file name.
	CompatibilityClass() string

	// CanRunImages reports whether a spec may have an Image.
	CanRunImages() bool

	// BuildSnapshot boots the app, waits until it is ready and quiescent, and sends
	// the warm-up requests. It writes the snapshot to spec.OutputPath, with the app's
	// memory only in the mode StartClone. A failure caused by the app is a *BuildError.
	BuildSnapshot(ctx context.Context, spec BuildSpec) error

	// OpenSnapshot reads the whole file at path and verifies its version, class
	// and content. It returns ErrCorruptSnapshot on a mismatch. path may be
	// /proc/self/fd/N.
	OpenSnapshot(path string, key EncryptionKey) (Snapshot, error)

	// IsOutdated reports whether a file of the host that apps can read has changed since the
	// app in snapshot was saved. It can take seconds.
	IsOutdated(snapshot Snapshot) bool

	// Restore starts an instance. It returns as soon as the instance accepts
	// connections, which can be before the app runs: see Instance.Restored.
	// In the mode StartBoot, that is when the app is ready.
	// ctx bounds only this call. It returns ErrCorruptSnapshot or ErrNoCapacity
	// where those apply.
	Restore(ctx context.Context, spec RestoreSpec) (Instance, error)

	// SetDormantServiceCount reports how many services could wake on this host,
	// so that the driver can prepare for a burst in which some of them do.
	SetDormantServiceCount(count int)

	// ReadMemory reports the real memory use of the machine. It is cheap enough
	// to call for every restore.
	ReadMemory() Memory

	// SetSurvivalDeadline arms a kernel timer that kills every instance when
	// CLOCK_BOOTTIME reaches bootTime, even if this process is stopped. Each call
	// replaces the previous deadline, and there is none before the first call.
	// After an expiry, Restore returns ErrSurvivalExpired until the next call.
	SetSurvivalDeadline(bootTime time.Duration) error

	// ListIsolationGaps returns the guarantees that this driver cannot enforce
	// on this machine.
	ListIsolationGaps() []IsolationGap

	// Close kills every instance and releases the driver's resources.
	Close() error
}

// EncryptionKey encrypts and authenticates a snapshot file.
type EncryptionKey = [32]byte

// Snapshot is a verified snapshot file. It holds no descriptor and little
// memory, so keep it open while its service is dormant: OpenSnapshot is too
// slow for the wake path.
type Snapshot interface {
	// GetStartDecision returns how the snapshot's instances start.
	GetStartDecision() StartDecision

	// ListSecrets returns BuildSpec.Secrets.
	ListSecrets() []string

	// GetExtractedBytes returns the disk space of what the driver derived from the file.
	GetExtractedBytes() int64
	// GetExtractedInodes returns the number of those files and directories.
	GetExtractedInodes() int64

	// Close releases what the driver derived from the file, once the last
	// instance of the snapshot has exited.
	Close() error
}

// Instance is one restored copy of an app. All methods are safe for concurrent use.
type Instance interface {
	Inspector

	// Connect returns a non-blocking, close-on-exec stream socket connected to
	// the app's port, which the caller owns. It does not block, so an event loop
	// may call it. The handshake can still be in progress, in which case a write
	// returns EAGAIN until the socket is writable, and a refusal surfaces as an
	// error of the first read or write. Bytes written before Restored is closed
	// wait in the kernel. It returns ErrInstanceExited after the exit.
	Connect() (fd int, err error)

	// Restored is closed once the app's code may run. It is never closed if the
	// restore fails: then Exited is closed, ExitError wraps ErrRestoreFailed,
	// and the app has read no byte from any connection.
	Restored() <-chan struct{}

	// AbortRestore fails the restore unless the app already runs, in which case
	// it has no effect, even if Restored is not closed yet. It does not block.
	AbortRestore()

	// Exited is closed when every process of the instance has ended.
	Exited() <-chan struct{}

	// ExitError describes the exit, after Exited is closed. It is nil if a
	// restored instance exited after a call to Stop.
	ExitError() error

	// IsCrashing reports whether the app's main process has exited or is
	// exiting, or another of its processes is ending abnormally. A dying process
	// closes its sockets with an ordinary FIN, so this distinguishes a complete
	// close-delimited response from a truncated one. It may block briefly.
	IsCrashing() bool

	// ReadCPUTime returns the CPU time that the app has used, to within 20 ms. It may block briefly.
	ReadCPUTime() time.Duration

	// Stop sends SIGTERM to the app's server, under any wrapper, and then to its
	// other processes. It kills them after gracePeriod, or at once if that is zero.
	// It does not block, and may be called repeatedly.
	Stop(gracePeriod time.Duration)
}

// DefaultGracePeriod is the time between SIGTERM and SIGKILL for a revision without a shutdown_timeout.
const DefaultGracePeriod = 10 * time.Second

// Limits bounds the resources of one instance. A zero field selects the
// driver's default.
type Limits struct {
	MemoryBytes   int64 // includes the files that the instance writes
	CPUMillicores int
	MaxTasks      int // processes and threads
}

// LogSink receives the interleaved stdout and stderr of one instance, in chunks
// that need not end at a line boundary. The driver bounds the byte rate and
// never calls it concurrently for one instance. It must not block or retain chunk.
type LogSink func(chunk []byte)

// BuildSpec describes the snapshot to build.
type BuildSpec struct {
	// Project is as in RestoreSpec.
	Project string
	// ArtifactDirectory holds the app's files, and is never modified. The app
	// runs as another user: the directory and its contents must be readable by
	// all (0755 and 0644), while its parents may be private.
	ArtifactDirectory string
	// Image, if set, replaces ArtifactDirectory and the host's files.
	Image *imagefs.Root
	// OutputPath names the file to create or truncate, and may be
	// /proc/self/fd/N. The snapshot is that one file, which may be renamed or
	// copied to other hosts. The caller makes it durable.
	OutputPath    string
	EncryptionKey EncryptionKey
	// Secrets are the confidential values in Environment. If there are any, the files
	// that the app writes during its boot reach no disk unencrypted either.
	Secrets []string

	Command     []string
	Environment []string // KEY=VALUE; the driver adds PORT, and defaults for PATH and HOME
	Limits      Limits
	// Port is the TCP port on which the app listens. Zero selects 8080.
	Port int

	// ReadinessPath is polled with GET until its status is below 400. If it is
	// empty, the app is ready when it accepts a connection.
	ReadinessPath string
	// WarmupPaths are requested with GET, in order, before the checkpoint.
	WarmupPaths []string
	// AfterRestorePath, if set, is requested with POST in each new instance, before any
	// client's request, and not after a resume. A status of 400 or above fails the start.
	AfterRestorePath string
	// UsesH2C sends those requests as HTTP/2 without TLS, and not as HTTP/1.1.
	UsesH2C bool
	// BootTimeout bounds the boot, and separately the warm-up. Zero selects the driver's default.
	BootTimeout time.Duration
	// ShutdownTimeout is as in RestoreSpec. It applies to each instance of the build that has the real network.
	ShutdownTimeout time.Duration
	// IsAwaited means that requests may wait for the build. If it results in an image, it returns
	// before its instances have finished their shutdown, and discards their further output.
	IsAwaited bool
	// StartMode is StartAuto if empty. With StartClone, state that cannot be saved fails the build.
	StartMode StartMode
	// OfferInstance, if set, may be called in any mode but StartClone with an instance that has
	// had only the requests in this spec. The build stops it unless the call suspends it.
	OfferInstance func(Suspender, RestoreSpec)

	Log LogSink // optional
	// OnWakeMeasured, if set, gets the duration of a trial wake. The last call applies to the snapshot.
	OnWakeMeasured func(time.Duration)
	// OnWarning, if set, is called at most once, with a trial's failure that does not fail the build.
	// The text can contain secrets.
	OnWarning func(message string)
}

// RestoreSpec describes the instance to start.
type RestoreSpec struct {
	// Project is charged with the host's resources that the instance's outbound connections use.
	Project  string
	Snapshot Snapshot // from OpenSnapshot of the same driver
	// SnapshotPath names the file that OpenSnapshot verified. A Snapshot does not
	// retain it, since a path is larger than all else that it holds.
	SnapshotPath  string
	EncryptionKey EncryptionKey
	// WorkingSetPath, if set, names a file in which the driver keeps what it learns from the
	// snapshot's wakes. It also uses that name with a dot prepended. Both may be deleted at any time.
	WorkingSetPath string
	// ArtifactDirectory has the same contents as at the build, at any path. It
	// must exist until the instance exits.
	ArtifactDirectory string
	// Image is that of the BuildSpec.
	Image  *imagefs.Root
	Limits Limits
	Log    LogSink // optional
	// OnCreated, if set, is called before the instance uses any CPU. For a boot, that is long before Restore returns.
	OnCreated func(CPUController)
	// OnOverdueWork, if set, is called when Restore starts to wait for the work of overdue timers, which a second instance would repeat.
	OnOverdueWork func()
	// BootTimeout applies in the mode StartBoot. Zero selects StartDecision.BootTimeout.
	BootTimeout time.Duration
	// ShutdownTimeout is the grace period of an app that ran, but whose start failed. Zero selects DefaultGracePeriod.
	ShutdownTimeout time.Duration
	// IsBackground means that no request waits for the instance, so that it yields the CPUs to wakes.
	IsBackground bool
}

// Memory is the memory that instances can use on this machine.
type Memory struct {
	TotalBytes int64
	// HeadroomBytes is the available memory above the driver's reserve. Restore
	// returns ErrNoCapacity unless it covers the footprints of all starting instances.
	HeadroomBytes int64
}

// IsolationGap is one guarantee that a driver cannot enforce.
type IsolationGap struct {
	Guarantee string // for example "memory, CPU and process limits"
	Cause     string
	Remedy    string
}

func (g IsolationGap) String() string {
	return "cannot enforce " + g.Guarantee + ": " + g.Cause + "; " + g.Remedy
}
