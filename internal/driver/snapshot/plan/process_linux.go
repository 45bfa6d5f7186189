package plan

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// cloneTask creates a process or thread with a given ID that starts at entry.
func (c *compiler) cloneTask(id int, flags uint64, exitSignal unix.Signal, entry syscallvm.Value) {
	const argumentsSize = 80
	arguments := c.Words(flags, 0, 0, 0, exitSignal, 0, 0, 0, c.Words(id), 1)
	c.Spawn(fmt.Sprintf("clone3 with ID %d", id), entry, unix.SYS_CLONE3, arguments, argumentsSize)
}

func (c *compiler) forkProcess(child *image.Process) {
	if child.ParentPID == image.InitPID {
		c.cloneTask(child.PID, unix.CLONE_PARENT, 0, c.entryPoints[child])
		return
	}
	c.cloneTask(child.PID, 0, unix.SIGCHLD, c.entryPoints[child])
	if child.Zombie {
		c.Call("wait for a zombie", unix.SYS_WAITID, unix.P_PID, child.PID, 0, unix.WEXITED|unix.WNOWAIT, 0)
		// If the original SIGCHLD was still pending, it is queued again later.
		c.CallOptional("discard SIGCHLD", unix.SYS_RT_SIGTIMEDWAIT, c.Words(1<<(unix.SIGCHLD-1)), 0, c.Words(0, 0), 8)
	}
}

// forkChildren forks each child before or after the process starts its own
// session or group, according to which the child inherited.
func (c *compiler) forkChildren(process *image.Process) {
	var inheriting []*image.Process
	if process.PID == image.RootPID {
		inheriting = c.forkOrphans(process)
	}
	for _, child := range c.children[process.PID] {
		if inheritsNewGroup(child, process) {
			inheriting = append(inheriting, child)
		} else {
			c.forkProcess(child)
		}
	}
	c.startGroup(process)
	for _, child := range inheriting {
		c.forkProcess(child)
	}
	for _, child := range c.children[process.PID] {
		if isMovedByParent(child, process) { // After FindUnrestorableGroup, it can fail only for a zombie.
			c.CallOptional("setpgid", unix.SYS_SETPGID, child.PID, child.GroupID)
		}
	}
}

// processProgress has the int32 variables with which the threads of a process synchronize.
type processProgress struct{ isWrittenTierLoaded, isLoaded, hasClaimedSignal, prefaultingThreadCount syscallvm.Value }

func (c *compiler) compileProcess(process *image.Process) {
	c.Bind(c.entryPoints[process])
	// Children are forked while the address space is still empty.
	c.forkChildren(process)
	if process.Zombie {
		c.exitWithStatus(process.PID, unix.WaitStatus(process.WaitStatus))
		return
	}
	c.restoreProcessIdentity(process)
	c.restoreAttributes(process)
	c.publishCPUTimes(process)

	// The other threads are created while the leader maps memory.
	threads := c.threadTrees[process]
	progress := processProgress{isWrittenTierLoaded: c.Buffer(4), isLoaded: c.Buffer(4), hasClaimedSignal: c.Buffer(4), prefaultingThreadCount: c.Words(len(threads.partitions))}
	if len(threads.ids) > 1 {
		c.setFutexHashSize()
	}
	c.startThread(threads, 0)
	c.restoreMemory(process)
	c.restoreLayout(process)
	c.restoreDescriptors(process)
	c.passGate(c.descriptors.WrittenGate, progress.isWrittenTierLoaded)
	c.restoreTimers(process)
	c.restoreLimits(process)
	if process.PID != image.RootPID {
		c.closeDescriptors(c.descriptors.Control, c.descriptors.ReleasePipe)
	}
	for index := range threads.ids {
		if index > 0 {
			c.startThread(threads, index)
		}
		c.finishThread(process, index, progress)
	}
}

// passGate waits for the pager, and then sets flag for the other threads.
func (c *compiler) passGate(gate int, flag syscallvm.Value) {
	c.Call("wait for the pager to load the working set", unix.SYS_READ, gate, c.Buffer(8), 8)
	c.closeDescriptor(gate)
	c.setFlag(flag, futexPrivate)
}

// finishThread adds the last steps of the thread at index in the process's threadTree.
func (c *compiler) finishThread(process *image.Process, index int, progress processProgress) {
	isTemporary := index >= len(process.Threads)
	if isTemporary {
		c.setCapabilities(0)
	} else {
		c.restoreThread(process, &process.Threads[index])
	}
	if partitions := c.threadTrees[process].partitions; index < len(partitions) {
		c.waitForFlag(progress.isWrittenTierLoaded, futexPrivate)
		// A read fault maps the neighboring pages too, and copying a mapped page needs
		// a TLB shootdown. So the writes precede the reads, and the app.
		c.prefaultPages(partitions[index], writeAny)
		if index == 0 {
			c.passGate(c.descriptors.Gate, progress.isLoaded)
			c.applyPatches(process.PID)
		} else if slices.ContainsFunc(partitions[index], func(step prefaultStep) bool { return step.kind == readImage }) {
			c.waitForFlag(progress.isLoaded, futexPrivate)
		}
		c.prefaultPages(partitions[index], readImage)
		notLast := c.NewLabel()
		c.DecrementAndJump(progress.prefaultingThreadCount, notLast)
		c.startTracking(process)
		c.Bind(notLast)
		c.arriveAtBarrier()
		c.prefaultPages(partitions[index], readFile)
	} else {
		c.arriveAtBarrier()
	}
	if isTemporary {
		c.Call("exit", unix.SYS_EXIT, 0)
		return
	}
	if index == 0 && process.PID == image.RootPID {
		c.releaseBarrier()
	}
	c.resumeThread(process, index, progress)
}

func (c *compiler) exitWithStatus(pid int, status unix.WaitStatus) {
	if status.Signaled() {
		c.Call("disable core dumps", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
		c.Call("raise the fatal signal", unix.SYS_KILL, pid, status.Signal())
		c.Call("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, c.Words(0), 0, 8)
	}
	c.Call("exit", unix.SYS_EXIT_GROUP, status.ExitStatus())
}

func (c *compiler) restoreAttributes(process *image.Process) {
	c.Call(fmt.Sprintf("change to directory %q", process.WorkingDirectory), unix.SYS_CHDIR, process.WorkingDirectory)
	c.Call("umask", unix.SYS_UMASK, process.Umask)
	dumpable := 0
	if process.Dumpable {
		dumpable = 1
	}
	c.Call("PR_SET_DUMPABLE", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, dumpable)
	if process.ChildSubreaper {
		c.Call("PR_SET_CHILD_SUBREAPER", unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 1)
	}
	// A registration takes an RCU grace period once the process has a second thread.
	for command := uint64(1); command != 0 && command <= process.BarrierRegistrations; command <<= 1 {
		if process.BarrierRegistrations&command != 0 {
			c.Call("register for membarrier", unix.SYS_MEMBARRIER, command, 0, 0)
		}
	}
	if process.HugePageDisabling != 0 {
		c.Call("PR_SET_THP_DISABLE", unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1, process.HugePageDisabling&^1, 0, 0)
	}
	for range process.ProtectionKeyCount {
		c.Call("pkey_alloc", unix.SYS_PKEY_ALLOC, 0, 0)
	}
	for _, action := range process.SignalActions {
		c.Call("rt_sigaction", unix.SYS_RT_SIGACTION, action.Signal, c.Words(action.Handler, action.Flags, action.Restorer, action.Mask), 0, 8)
	}
}

// restoreLimits keeps this host's hard limit where the saved one exceeds it, and then restores the soft limit if that fits.
func (c *compiler) restoreLimits(process *image.Process) {
	for _, limit := range process.Limits {
		saved, current, done := c.Words(limit.Soft, limit.Hard), c.Buffer(16), c.NewLabel()
		c.JumpIfEqual(c.Try("setrlimit", unix.SYS_SETRLIMIT, limit.Resource, saved), 0, done)
		c.Call("getrlimit", unix.SYS_GETRLIMIT, limit.Resource, current)
		c.Copy(current, saved, 8)
		c.CallOptional("set a soft limit", unix.SYS_SETRLIMIT, limit.Resource, current)
		c.Bind(done)
	}
}

func (c *compiler) encodeTimerSetting(setting image.TimerSetting) syscallvm.Value {
	return c.Words(setting[0], setting[1], setting[2], setting[3])
}

func (c *compiler) restoreTimers(process *image.Process) {
	for which, setting := range process.IntervalTimers {
		if setting.IsArmed() {
			c.Call("setitimer", unix.SYS_SETITIMER, which, c.encodeTimerSetting(setting), 0)
		}
	}
	for _, timer := range process.Timers {
		// The kernel assigns IDs in sequence, so create timers until one matches.
		event := c.Words(timer.Value, timer.Signal|timer.Notify<<32, timer.ThreadID, 0, 0, 0, 0, 0)
		id, create, created := c.Buffer(4), c.NewLabel(), c.NewLabel()
		c.Bind(create)
		c.Call("timer_create", unix.SYS_TIMER_CREATE, timer.Clock, event, id)
		c.JumpIfEqual(id.Load(), timer.ID, created)
		c.Call("timer_delete", unix.SYS_TIMER_DELETE, id.Load())
		c.Jump(create)
		c.Bind(created)
		c.Call("timer_settime", unix.SYS_TIMER_SETTIME, timer.ID, timer.Flags, c.encodeTimerSetting(timer.Setting), 0)
	}
}
