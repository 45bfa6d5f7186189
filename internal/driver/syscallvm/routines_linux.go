package syscallvm

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// Return sends descriptors to the host, where Channel.Run returns them. They
// stay open in the stub.
func (p *Program) Return(descriptors ...any) {
	p.Call("return descriptors", unix.SYS_SENDMSG, Control(), p.BuildDescriptorMessage(descriptors...), 0)
}

// BuildDescriptorMessage returns the address of a struct msghdr that passes descriptors.
func (p *Program) BuildDescriptorMessage(descriptors ...any) Value {
	size := cmsgHeaderSize + 4*len(descriptors)
	rights := p.Words(size, unix.SOL_SOCKET|unix.SCM_RIGHTS<<32)
	numbers := p.Bytes(make([]byte, 4*len(descriptors))) // adjacent to the cmsghdr
	for index, descriptor := range descriptors {
		p.Store(numbers.Add(4*index), descriptor)
	}
	return p.Words(0, 0, p.Words([]byte{messageDescriptors}, 1), 1, rights, size, 0)
}

// Reply completes the host's Channel.Wait. Channel.Run appends it by itself.
func (p *Program) Reply() {
	p.Call("reply", unix.SYS_WRITE, Control(), []byte{messageReply}, 1)
}

// ReturnBytes sends the size bytes at address to the host, where
// Channel.Output has them. size is at most 256.
func (p *Program) ReturnBytes(address Value, size int) {
	header := make([]byte, outputHeaderSize)
	header[0] = messageOutput
	p.Call("return bytes", unix.SYS_WRITEV, Control(), p.Words(header, len(header), address, size), 2)
}

// Serve ends the program and waits for the next one on the control descriptor.
// A child that has duplicated its own socket onto Control() becomes a new stub.
func (p *Program) Serve() { p.Jump(Address(serveAddress)) }

// MoveControl renumbers the control descriptor.
func (p *Program) MoveControl(descriptor int) {
	p.Call("move the control descriptor", unix.SYS_DUP3, Control(), descriptor, unix.O_CLOEXEC)
	p.Call("close the old control descriptor", unix.SYS_CLOSE, Control())
	p.Store(Address(controlVariable), descriptor)
}

// Fork creates a process that continues at child, and returns its pid.
func (p *Program) Fork(child Value) Value { return p.ForkWithFlags(0, child) }

// ForkWithFlags is Fork with CLONE_NEW* flags.
func (p *Program) ForkWithFlags(flags uint64, child Value) Value {
	pid := p.CallResult("fork", unix.SYS_CLONE, flags|uint64(unix.SIGCHLD))
	p.JumpIfEqual(pid, 0, child)
	return pid
}

// NewForkProgram returns a program for Channel.Fork, which creates another stub
// with cloneFlags. Parent and child each run their steps, which may be nil, and
// then wait for the next program. The parent survives a failure of the fork.
func NewForkProgram(cloneFlags uint64, addParentSteps, addChildSteps func(*Program)) *Program {
	p := NewProgram()
	addBranch := func(addSteps func(*Program)) {
		p.Call("close the received socket", unix.SYS_CLOSE, Received(0))
		if addSteps != nil {
			addSteps(p)
		}
		p.Serve()
	}
	child := p.NewLabel()
	p.JumpIfEqual(p.Try("fork", unix.SYS_CLONE, cloneFlags|uint64(unix.SIGCHLD)), 0, child)
	addBranch(addParentSteps)
	p.Bind(child)
	p.Call("replace the control socket", unix.SYS_DUP3, Received(0), Control(), unix.O_CLOEXEC)
	addBranch(addChildSteps)
	return p
}

// ReapAllSignal makes a process in ReapUntil outlive pid, until it has no child.
const ReapAllSignal = unix.SIGPWR

// exitSignalResource is a resource limit that the kernel does not use. It carries
// the signal that killed pid, for which an exit status has no spare bit, and the
// init of a pid namespace cannot kill itself with that signal.
const exitSignalResource = unix.RLIMIT_LOCKS

// ReapUntil makes the process behave as the init of a pid namespace, and never
// continues. It reaps every child and forwards SIGHUP, SIGINT, SIGTERM, SIGUSR1
// and SIGUSR2 to pid. When pid ends, it exits with pid's exit status, or with
// 128 plus the number of the signal that killed pid. WaitForReaper tells the two apart.
func (p *Program) ReapUntil(pid any) {
	const childExited = 1 // CLD_EXITED
	var signalSet uint64
	for _, signal := range []unix.Signal{unix.SIGCHLD, unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2} {
		signalSet |= 1 << (signal - 1)
	}
	info := p.Buffer(128)
	code, child, status := info.Add(8), info.Add(16), info.Add(24)
	reap, sleep, ended, reapAll, exit := p.NewLabel(), p.NewLabel(), p.NewLabel(), p.NewLabel(), p.NewLabel()

	p.Bind(reap)
	p.Call("reap a child", unix.SYS_WAITID, unix.P_ALL, 0, info, unix.WEXITED|unix.WNOHANG|unix.WALL, 0)
	p.JumpIfEqual(child.Load(), 0, sleep)
	p.JumpIfNotEqual(child.Load(), pid, reap)
	p.JumpIfEqual(code.Load(), childExited, ended)
	limit := p.Buffer(16) // struct rlimit
	p.Store(limit, status.Load())
	p.Store(limit.Add(8), status.Load())
	p.CallOptional("record the exit signal", unix.SYS_SETRLIMIT, exitSignalResource, limit)
	p.StoreSum(status, status.Load(), 128)
	p.Bind(ended)
	// ReapAllSignal is blocked, so it is still pending if it was ever sent.
	pending := p.Try("test for a pending signal", unix.SYS_RT_SIGTIMEDWAIT, p.Words(1<<(ReapAllSignal-1)), 0, p.Words(0, 0), 8)
	p.JumpIfNotEqual(pending, ReapAllSignal, exit)
	p.Bind(reapAll)
	p.JumpIfNotEqual(p.Try("reap a remaining child", unix.SYS_WAIT4, -1, 0, unix.WALL, 0), -int(unix.ECHILD), reapAll)
	p.Bind(exit)
	p.Call("exit", unix.SYS_EXIT_GROUP, status.Load())

	p.Bind(sleep)
	signal := p.Try("wait for a signal", unix.SYS_RT_SIGTIMEDWAIT, p.Words(signalSet), 0, 0, 8)
	p.JumpIfEqual(signal, unix.SIGCHLD, reap)
	p.Try("forward a signal", unix.SYS_KILL, pid, signal)
	p.Jump(sleep)
}

// WaitForReaper waits for the only child, which may be in ReapUntil, and returns
// the bytes that DecodeReaperStatus takes.
func (p *Program) WaitForReaper() {
	info, status, limit := p.Buffer(128), p.Buffer(4), p.Buffer(16)
	p.Call("wait for the child", unix.SYS_WAITID, unix.P_ALL, 0, info, unix.WEXITED|unix.WNOWAIT, 0)
	p.CallOptional("read the exit signal", unix.SYS_PRLIMIT64, info.Add(16).Load(), exitSignalResource, 0, limit)
	p.Call("reap the child", unix.SYS_WAIT4, -1, status, 0, 0)
	p.ReturnBytes(status, 4)
	p.ReturnBytes(limit, 8)
}

// DecodeReaperStatus returns the wait status of ReapUntil's pid, or that of the
// reaper if the reaper itself was killed.
func DecodeReaperStatus(output []byte) unix.WaitStatus {
	status, signal := unix.WaitStatus(binary.NativeEndian.Uint32(output)), binary.NativeEndian.Uint64(output[4:])
	if status.ExitStatus() > 128 && signal == uint64(status.ExitStatus()-128) {
		return unix.WaitStatus(signal)
	}
	return status
}
