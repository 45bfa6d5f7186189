//go:build linux

package sandbox

import (
	"context"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/restore"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

type sandboxUse int

const (
	useForRestore sandboxUse = iota
	useForBoot
	useCount
)

// forkSandbox creates the init process of a new sandbox in s, in one round trip.
func (p *Pool) forkSandbox(ctx context.Context, s *slot, use sandboxUse) (*Sandbox, error) {
	program := p.firstPrograms[use]
	if s.isUsed {
		program, s.oomKillCount = p.recycleProgram, s.countOOMKills()
	}
	s.isUsed = true // after a failure the slot is destroyed
	var macAddress MACAddress
	if use == useForRestore {
		macAddress = NewMACAddress() // The slot's previous address may belong to a suspended instance.
		if err := setLoopbackAddress(ctx, s.slotParent, macAddress); err != nil {
			return nil, err
		}
	}
	channel, err := s.slotParent.Fork(program)
	if err != nil {
		return nil, err
	}
	if _, err := channel.Wait(ctx); err != nil {
		channel.Close()
		return nil, explainFirstReply(err)
	}
	sandbox := &Sandbox{pool: p, slot: s, channel: channel, macAddress: macAddress, process: noProcess, releasePermit: func() {}, releaseEndpoint: func() {}}
	if use == useForRestore {
		sandbox.target = restore.NewTarget(channel)
		s.raiseCPUWeight()
	}
	return sandbox, nil
}

// buildForkPrograms builds the programs once, since every channel retains its last one.
func (p *Pool) buildForkPrograms() {
	p.recycleProgram = buildForkProgram(useForRestore, nil)
	for use := range p.firstPrograms {
		p.firstPrograms[use] = buildForkProgram(sandboxUse(use), addSysctls)
	}
}

// buildForkProgram returns the program of a slot parent and its next sandbox.
// addSlotSteps is nil except for a slot's first sandbox.
func buildForkProgram(use sandboxUse, addSlotSteps func(*syscallvm.Program)) *syscallvm.Program {
	return syscallvm.NewForkProgram(unix.CLONE_NEWPID|unix.CLONE_NEWNS|unix.CLONE_NEWUTS, addWaitForSandbox, func(program *syscallvm.Program) {
		addSetName(program, "cirrus-init")
		// Not setsid, which allocates a scheduler autogroup on every CPU (journal 023).
		program.Call("create a process group", unix.SYS_SETPGID, 0, 0)
		addMountProc(program, "/proc")
		addReplaceProcFiles(program)
		addMountTerminals(program)
		addMountScratch(program)
		if addSlotSteps != nil {
			addSlotSteps(program)
		}
		process, output := addOpenHandles(program)
		if use == useForRestore {
			restore.AddPreparation(program)
		}
		program.Reply() // to forkSandbox
		addTransfer(program, process, output, program.CallResult("open the scratch filesystem", unix.SYS_OPEN, ".", unix.O_PATH))
		program.Reply() // to Sandbox.receiveHandles
	})
}

// addWaitForSandbox adds the reply that Sandbox.Wait receives.
func addWaitForSandbox(slotParent *syscallvm.Program) {
	slotParent.WaitForReaper()
	slotParent.Reply()
}

// addOpenHandles returns init's pidfd and the read end of its output.
func addOpenHandles(program *syscallvm.Program) (process, output syscallvm.Value) {
	// The sandbox's user must own the pipe to reopen it as /dev/stdout.
	pipe := program.Buffer(8)
	readEnd, writeEnd := pipe.Load(), pipe.Add(4).Load()
	program.Call("create the output pipe", unix.SYS_PIPE2, pipe, 0)
	program.Call("make the read end non-blocking", unix.SYS_FCNTL, readEnd, unix.F_SETFL, unix.O_NONBLOCK)
	program.Call("redirect stdout", unix.SYS_DUP2, writeEnd, 1)
	program.Call("redirect stderr", unix.SYS_DUP2, writeEnd, 2)
	addClose(program, writeEnd)
	return addOpenOwnPidfd(program), readEnd
}
