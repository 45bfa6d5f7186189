package plan

import (
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// CPUTimePointerAddress holds the address of a restored process's CPUTimeHeader.
const CPUTimePointerAddress = syscallvm.ProgramVariable

// CPUTimeHeader has the CPU time that a process had used at the checkpoint. The
// kernel cannot set it, so the guard adds it to what the app reads. ThreadCount
// values of ThreadCPUTime follow the header.
type CPUTimeHeader struct {
	PID            int64 // a forked child inherits the table, but not the time
	Self, Children image.CPUTime
	ThreadCount    uint64
	// ProcessTableAddress holds ProcessCount values of ProcessCPUTime, for the whole tree.
	ProcessTableAddress, ProcessCount uint64
}

// ThreadCPUTime is the CPU time that one thread had used at the checkpoint.
type ThreadCPUTime struct {
	ID int64
	image.CPUTime
}

// MaxCPUTimeEntryCount bounds what a reader takes from the tables of a CPUTimeHeader, which the app can modify.
const MaxCPUTimeEntryCount = 4096

// ProcessCPUTime is the CPU time that one process had used at the checkpoint.
type ProcessCPUTime struct {
	PID int64
	// ReaperPID is the parent, whose time of children grows by Self and Children when the process is reaped.
	// It is 0 if the parent ignores SIGCHLD, because the kernel then discards them.
	ReaperPID      int64
	Self, Children image.CPUTime
}

// encodeProcessCPUTimes returns the address of the table of ProcessCPUTime.
func (c *compiler) encodeProcessCPUTimes() syscallvm.Value {
	const handlerIgnore, flagNoChildWait = 1, 2 // SIG_IGN, SA_NOCLDWAIT
	var fields []any
	reaperPIDs := map[int]int{}
	for index := range c.state.Processes {
		process := &c.state.Processes[index]
		if !slices.ContainsFunc(process.SignalActions, func(action image.SignalAction) bool {
			return action.Signal == int(unix.SIGCHLD) && (action.Handler == handlerIgnore || action.Flags&flagNoChildWait != 0)
		}) {
			reaperPIDs[process.PID] = process.PID
		}
		self, children := process.CPUTime, process.ChildrenCPUTime
		fields = append(fields, process.PID, reaperPIDs[process.ParentPID], self.User, self.System, children.User, children.System)
	}
	return c.Words(fields...)
}

func (c *compiler) publishCPUTimes(process *image.Process) {
	self, children := process.CPUTime, process.ChildrenCPUTime
	fields := []any{process.PID, self.User, self.System, children.User, children.System, len(process.Threads)}
	fields = append(fields, c.processCPUTimes, len(c.state.Processes))
	for index := range process.Threads {
		thread := &process.Threads[index]
		fields = append(fields, thread.ID, thread.CPUTime.User, thread.CPUTime.System)
	}
	c.Copy(CPUTimePointerAddress, c.Words(c.Words(fields...)), 8)
}
