// Package plan compiles the state in an image into the stub program that
// restores it.
//
// The program starts in the process that AddRootFork created in advance. It creates
// files and open file descriptions, and forks the tree. Each process maps its memory,
// builds its descriptor table and creates its threads. Every thread drops its
// capabilities and waits at a barrier, so that no app code runs in a partly
// restored or privileged tree, and then loads its registers with rt_sigreturn.
package plan

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// Mode selects how a restore provides the saved memory.
type Mode uint8

const (
	// Mapped maps memory from the image and pre-faults the recorded working
	// set. Instances of one image share the pages that they do not write.
	Mapped Mode = iota
	// Eager copies all memory before the app runs, and so does not depend on the
	// memory guard. Its cost grows with the image, so it serves as the reference
	// in tests: see journal/012-mapped-or-copied-restore.md.
	Eager
	// Recording is Mapped without pre-faulting or prefetching, so that the
	// resident pages are those that the app uses. See package workingset.
	Recording
)

// The addresses that a program uses in the stub's reserved range.
const (
	// BarrierAddress is a zeroed page that the processes of one restore share.
	BarrierAddress = syscallvm.FreeAddress
	// MarkerAddress maps the image in every process that has memory mapped from
	// it. The memory guard reads the image's identity there.
	MarkerAddress = BarrierAddress + image.PageSize
	// VDSOAddress is where the vDSO and its data are when the program starts.
	VDSOAddress = MarkerAddress + image.PageSize
	// LoadAddress is where the program is.
	LoadAddress = VDSOAddress + 64*image.PageSize
)

// LastPIDDescriptor is where a program expects /proc/sys/kernel/ns_last_pid.
const LastPIDDescriptor = image.InheritedDescriptorLimit

// Descriptors are the numbers at which a program expects its inputs. They are
// above the app's descriptors and above any that the stub has received.
type Descriptors struct{ Control, ReleasePipe, WrittenGate, Gate, TrackingDevice, TrackingSocket, Image, Listener int }

// AssignDescriptors returns the descriptor numbers for the program of an image.
func AssignDescriptors(summary *image.Summary) Descriptors {
	first := max(summary.DescriptorLimit, 2*image.InheritedDescriptorLimit)
	return Descriptors{
		Control: first, ReleasePipe: first + 1, WrittenGate: first + 2, Gate: first + 3,
		TrackingDevice: first + 4, TrackingSocket: first + 5, Image: first + 6, Listener: first + 7,
	}
}

// CountRequiredDescriptors returns the RLIMIT_NOFILE that the program of state needs.
func CountRequiredDescriptors(state *image.State) int {
	summary := state.Summarize()
	count := AssignDescriptors(&summary).Listener + 1 + len(state.Files)
	for index := range state.Inodes {
		if state.Inodes[index].Kind == image.InodeUnlinked {
			count++
		}
	}
	return count
}

// ErrnoChangedFile is the errno with which a program fails when a system file
// differs from the one that the app had mapped.
const ErrnoChangedFile = unix.ESTALE

const maxDescriptor = math.MaxInt32

type compiler struct {
	*syscallvm.Program
	state           *image.State
	mode            Mode
	descriptors     Descriptors
	children        map[int][]*image.Process // by parent pid
	entryPoints     map[*image.Process]syscallvm.Value
	watched         map[int]bool // epoll files whose interest list has been compiled
	unlinkedInodes  map[int]int  // inode index -> staging descriptor
	usedIDs         map[int]bool // of processes, groups, sessions and threads
	threadTrees     map[*image.Process]*threadTree
	hasTaskFiles    bool // see image.File.BelongsToTask
	stages          image.Stages
	stageByPID      map[int]int
	processCPUTimes syscallvm.Value
	rootIdentity    image.Identity // of the root process
}

// Compile returns the program for a valid state. The result depends only on the
// arguments, so compiling again describes a failure of a stored program.
func Compile(state *image.State, mode Mode) *syscallvm.Program {
	summary := state.Summarize()
	c := &compiler{
		Program: syscallvm.NewProgram(), state: state, mode: mode, descriptors: AssignDescriptors(&summary),
		children: map[int][]*image.Process{}, entryPoints: map[*image.Process]syscallvm.Value{},
		watched: map[int]bool{}, unlinkedInodes: map[int]int{}, usedIDs: map[int]bool{},
		threadTrees: map[*image.Process]*threadTree{}, stages: summary.Stages, stageByPID: state.AssignResumeStages(),
	}
	for index := range state.Processes {
		process := &state.Processes[index]
		c.children[process.ParentPID] = append(c.children[process.ParentPID], process)
		c.entryPoints[process] = c.NewLabel()
		c.usedIDs[process.PID], c.usedIDs[process.GroupID], c.usedIDs[process.SessionID] = true, true, true
		for _, thread := range process.Threads {
			c.usedIDs[thread.ID] = true
		}
	}
	for index := range state.Files {
		c.hasTaskFiles = c.hasTaskFiles || state.Files[index].BelongsToTask()
	}
	c.assignUnlinkedInodes()
	c.processCPUTimes = c.encodeProcessCPUTimes()
	c.compileStart()
	for index := range state.Processes {
		c.compileProcess(&state.Processes[index])
	}
	return c.Program
}

// FinishImage validates state and completes an image with its Mapped program.
func FinishImage(writer *image.Writer, state *image.State) error {
	if err := state.Validate(writer.Offset()); err != nil {
		return err
	}
	program, err := Compile(state, Mapped).Assemble(LoadAddress)
	if err != nil {
		return err
	}
	if limit := syscallvm.ReservedEnd - LoadAddress; len(program) > limit {
		return fmt.Errorf("restore program of %d bytes exceeds the maximum of %d", len(program), limit)
	}
	return writer.Finish(state, program)
}

// AddRootFork makes the init of an empty pid namespace fork the app's root process,
// in which program continues. Init drops its privileges and only reaps from then on.
func AddRootFork(program *syscallvm.Program) {
	c := &compiler{Program: program}
	c.Call("map the barrier", unix.SYS_MMAP, BarrierAddress, image.PageSize,
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANON|unix.MAP_FIXED, -1, 0)
	root := c.NewLabel()
	c.cloneTask(image.RootPID, 0, unix.SIGCHLD, root)
	c.closeDescriptors(unix.Stderr+1, maxDescriptor)
	// The app has init's uid, and must not reach its memory or descriptors.
	c.Call("make init non-dumpable", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	c.Call("leave the working directory", unix.SYS_CHDIR, "/")
	userns.AddDropRootCapabilities(program)
	c.setCapabilities(0)
	c.setFlag(initUnprivileged, futexShared)
	c.ReapUntil(image.RootPID)
	c.Bind(root)
	c.waitForFlag(initUnprivileged, futexShared)
}

// compileStart adds what the root process does for the whole tree.
func (c *compiler) compileStart() {
	root := slices.IndexFunc(c.state.Processes, func(process image.Process) bool { return process.PID == image.RootPID })
	c.limitPrivileges(&c.state.Processes[root])
	// Otherwise a new process would at once get the pid of one that just exited.
	lastPID := strconv.Itoa(c.state.LastPID)
	c.Call("set ns_last_pid", unix.SYS_WRITE, LastPIDDescriptor, lastPID, len(lastPID))
	threadCount := 0
	for index := range c.state.Processes {
		if process := &c.state.Processes[index]; !process.Zombie {
			c.threadTrees[process] = c.buildThreadTree(process)
			threadCount += len(c.threadTrees[process].ids)
		}
	}
	c.Store(barrierCount, threadCount)
	c.Store(unstartedCount, threadCount)
	if c.stages.NeedHost() {
		c.returnStageDescriptors()
	}
	c.createInodes()
	c.createFiles()
	c.restoreInodeAttributes()
	c.Jump(c.entryPoints[&c.state.Processes[root]])
}

func (c *compiler) closeDescriptors(first, last int) {
	c.Call("close descriptors", unix.SYS_CLOSE_RANGE, first, last, 0)
}
