// Package checkpoint saves the process tree of a sandbox as an image.
//
// The app is untrusted. It stays stopped from the first read to the last, paths
// are resolved inside its root directory, every size is bounded, and the result
// is validated before it is compiled. Saving is destructive (it drains
// sockets), so by default the app is killed afterwards. A Suspension is not, until it commits.
package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/util/quota"
)

// Limits on one snapshot.
const (
	DefaultMaxSize     = 16 << 30
	maxDescriptorCount = 8192
	maxMappingCount    = 131072
	maxInodeCount      = 16384
	maxQueuedBytes     = 16 << 20 // in all pipes and sockets
	maxPendingSignals  = 1024     // in one queue
)

// ErrUnsupported is wrapped by errors that name state which cannot be saved.
var ErrUnsupported = errors.New("cannot be saved in a snapshot")

func newUnsupportedError(format string, arguments ...any) error {
	return fmt.Errorf("%s %w", fmt.Sprintf(format, arguments...), ErrUnsupported)
}

// Options selects what Save saves.
type Options struct {
	// InitPID is the caller's pid for the stub that is pid 1 of the sandbox. Its
	// descendants are saved, and pid 2 is the root of the app. Files
	// that it holds below image.InheritedDescriptorLimit are not saved: a
	// restore takes them from the same descriptors of the new stub.
	InitPID int
	// Port is the TCP port on which the app receives requests.
	Port int
	// Path is the image file, which is created or truncated.
	Path string
	// Key encrypts the image.
	Key pagefile.Key
	// MaxSize bounds the saved memory and files. Zero means DefaultMaxSize.
	MaxSize uint64
	// Descriptors, if set, charges Project for the duplicate that Save holds of each of the app's open files.
	Descriptors *quota.Pool
	Project     string
	// ScratchDirectories are paths in the sandbox whose contents are saved. They
	// must exist and be empty at a restore.
	ScratchDirectories []string
	// HasOwnRoot means that no path in the sandbox is a file of the host.
	HasOwnRoot bool
	// IDs, unless it is zero, makes Save record the credentials of threads and the owners of files.
	IDs userns.Range
	// ResetsConnections saves each TCP connection as reset by its peer, instead of
	// failing. It is for a user who asks for clones of an app that reconnects.
	ResetsConnections bool
	// PauseGuard is Pause of the sandbox's guard, if it has one. A thread can have only one tracer.
	PauseGuard func() (resume func())
	// IsGuardBusy is IsBusy of that guard.
	IsGuardBusy func() bool
	// BeforeParentsRun, if set, runs before each stage but the first when LeavesRunning resumes the app in stages.
	BeforeParentsRun func()
	// WhileStopped, if set, runs before memory is saved. Every restore applies
	// the patches that it returns.
	WhileStopped func([]StoppedProcess) ([]image.Patch, error)
	// WriteAttachment, if set, runs while the app is stopped. Its output is
	// available from Image.OpenAttachment.
	WriteAttachment func(io.Writer) error
	// Suspension, if set, saves a running instance for one later resume.
	Suspension *Suspension
	// LeavesRunning lets the app continue, also after an error. With a Suspension, the image then duplicates its
	// connections, so only a trial without outbound traffic may restore it. Without one, the app cannot be saved again.
	LeavesRunning bool
}

// StoppedProcess identifies a live process of the app.
type StoppedProcess struct {
	HostPID        int // in the caller's pid namespace
	PID, ParentPID int // in the sandbox
	Name           string
}

// saver holds the state of one Save call.
type saver struct {
	Options
	suspensionState
	state     image.State
	writer    *image.Writer
	processes []*process // a parent precedes its children

	root       *os.Root // the sandbox's root directory
	rootPrefix string   // what /proc prepends to paths below it
	initStatus *procfs.Fields
	initStat   *procfs.Stat

	inodeByPath   map[string]int
	scratchInode  map[procfs.FileID]int // the first name of each scratch file
	unlinkedInode map[procfs.FileID]int // by the ID that maps shows
	openFiles     []openFile            // parallel to state.Files
	sortedFiles   []int                 // indexes into openFiles, in the order of kcmp
	sharedMemory  map[int][]image.Range // the saved positions of inodes that have only mappings
	mappingCount  int
	watchCount    int
	queuedBytes   int

	stopTime       time.Time
	clocksReadAt   time.Time
	relativeTimers []relativeTimer
	// sandboxFilterCount counts the seccomp filters of an app that has installed none.
	sandboxFilterCount int
}

// Save stops the app, writes its image and kills it. The caller then kills and
// waits for InitPID. Cancelling ctx kills the sandbox.
func Save(ctx context.Context, options Options) error {
	if options.MaxSize == 0 {
		options.MaxSize = DefaultMaxSize
	}
	if options.Descriptors == nil {
		options.Descriptors = quota.NewPool(quota.Unlimited)
	}
	if options.InitPID <= 1 {
		return fmt.Errorf("checkpoint: InitPID %d is not the pid of a sandbox", options.InitPID)
	}
	initProcess, err := os.FindProcess(options.InitPID)
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	defer func() { _ = initProcess.Release() }()
	defer context.AfterFunc(ctx, func() { _ = initProcess.Kill() })()

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s := &saver{
		Options:       options,
		state:         image.State{IsMultiUser: options.IDs != 0},
		inodeByPath:   map[string]int{},
		scratchInode:  map[procfs.FileID]int{},
		unlinkedInode: map[procfs.FileID]int{},
		sharedMemory:  map[int][]image.Range{},
	}
	defer s.releaseResources()
	for _, step := range []func() error{
		s.openSandbox, s.stopAndRunCallbacks, s.saveScratchDirectories,
		s.saveDescriptors, s.checkMulticastGroups, s.saveProcesses,
		s.markTimerThreads, s.convertTimersToDeadlines, s.finishImage, s.commitImage,
	} {
		if err := s.checkAbort(); err != nil {
			return err
		}
		if err := step(); ctx.Err() != nil {
			return fmt.Errorf("checkpoint: %w", context.Cause(ctx))
		} else if err != nil {
			return fmt.Errorf("checkpoint: %w", err)
		}
	}
	return nil
}

func (s *saver) openSandbox() (err error) {
	if s.initStatus, err = procfs.ReadFields(s.InitPID, "status"); err != nil {
		return err
	}
	if s.initStat, err = procfs.ReadStat(s.InitPID); err != nil {
		return err
	}
	if s.initStatus.GetInt("NSpid") != image.InitPID {
		return fmt.Errorf("InitPID %d is not the init of a pid namespace", s.InitPID)
	}
	parentStatus, err := procfs.ReadFields(s.initStatus.GetInt("PPid"), "status")
	if err != nil {
		return err
	}
	s.sandboxFilterCount = parentStatus.GetInt("Seccomp_filters") + 1 // Init itself may lack the guard's.
	// A descriptor that leaked from the host would be saved, and drained, as the app's.
	numbers, err := procfs.ListNumbers(s.InitPID, "fd")
	if err != nil {
		return err
	}
	if count := len(numbers); count > 0 && numbers[count-1] >= image.InheritedDescriptorLimit {
		return fmt.Errorf("descriptor %d leaked into the sandbox: init may hold only descriptors below %d", numbers[count-1], image.InheritedDescriptorLimit)
	}
	if s.rootPrefix, err = os.Readlink(procfs.FormatPath(s.InitPID, "root")); err != nil {
		return err
	}
	// Init keeps its root directory if the root process has changed to an image's. No process of the app can change it.
	children, err := procfs.ListChildren(s.InitPID)
	if err != nil {
		return err
	}
	if s.root, err = os.OpenRoot(procfs.FormatPath(append(children, s.InitPID)[0], "root")); err != nil {
		return err
	}
	s.writer, err = image.Create(s.Path, s.Key)
	if err == nil && s.Suspension != nil {
		s.writer.StopYieldingAfter(s.Suspension.Awaited)
	}
	return err
}

func (s *saver) runCallbacks() (err error) {
	if err := s.checkRestoreComplete(); err != nil {
		return err
	}
	if s.WhileStopped != nil {
		var stopped []StoppedProcess
		for _, process := range s.processes {
			if !process.Zombie {
				stopped = append(stopped, StoppedProcess{HostPID: process.hostPID, PID: process.PID, ParentPID: process.ParentPID, Name: process.getName()})
			}
		}
		if s.state.Patches, err = s.WhileStopped(stopped); err != nil {
			return err
		}
	}
	if s.WriteAttachment != nil {
		return s.writer.WriteAttachment(s.WriteAttachment)
	}
	return nil
}

// checkSize fails if size more bytes would take the image above MaxSize.
func (s *saver) checkSize(size uint64) error {
	if size > s.MaxSize || s.writer.Offset() > s.MaxSize-size {
		return newUnsupportedError("more than %d bytes of memory and files", s.MaxSize)
	}
	return nil
}

func (s *saver) finishImage() error {
	for _, process := range s.processes {
		s.state.Processes = append(s.state.Processes, process.Process)
	}
	if err := s.checkRestorable(); err != nil {
		return err
	}
	s.writer.WritePageHistories(s.pageHistories)
	return plan.FinishImage(s.writer, &s.state)
}

// commitImage runs the steps after which the app must not continue.
func (s *saver) commitImage() error {
	if s.LeavesRunning && s.Suspension != nil {
		return nil
	}
	for _, process := range s.processes {
		if process.Zombie {
			continue
		}
		if err := process.checkLandlock(); err != nil {
			return process.wrapError(err)
		}
	}
	if s.Suspension == nil {
		return nil
	}
	err := s.Suspension.Commit()
	s.isCommitted = err == nil
	return err
}

func (s *saver) releaseResources() {
	if s.LeavesRunning || s.Suspension != nil && !s.isCommitted {
		s.refillSocketPairs()
		s.resumeTree()
	}
	for _, process := range s.processes {
		if process.memory != nil {
			process.memory.Close()
		}
	}
	s.killTree()
	for _, file := range s.openFiles {
		file.close()
	}
	s.Descriptors.Release(s.Project, int64(len(s.openFiles)))
	if s.root != nil {
		s.root.Close()
	}
	if s.writer != nil {
		s.writer.Close()
	}
}
