package plan

import (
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
}

// ThreadCPUTime is the CPU time that one thread had used at the checkpoint.
type ThreadCPUTime struct {
	ID int64
	image.CPUTime
}

func (c *compiler) publishCPUTimes(process *image.Process) {
	self, children := process.CPUTime, process.ChildrenCPUTime
	fields := []any{process.PID, self.User, self.System, children.User, children.System, len(process.Threads)}
	for index := range process.Threads {
		thread := &process.Threads[index]
		fields = append(fields, thread.ID, thread.CPUTime.User, thread.CPUTime.System)
	}
	c.Copy(CPUTimePointerAddress, c.Words(c.Words(fields...)), 8)
}
