// Package restore turns a parked stub into the process tree of an image.
//
// Initialize and AddPreparation do everything that does not depend on the image,
// so a pool can do it in advance. Target.Start is the only step on the wake path.
package restore

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// The descriptors of the time namespace that a prepared stub has created and not yet entered.
const (
	timeOffsetsDescriptor = plan.LastPIDDescriptor + 1 + iota
	timeNamespaceDescriptor
)

// Initialize empties the address space of the stub with the given pid, and resets its signal dispositions.
// Stubs that it forks inherit both. Each that runs an app also needs guard.Install.
func Initialize(ctx context.Context, channel *syscallvm.Channel, pid int) error {
	// The round trip ensures that execve has finished mapping the vDSO.
	_, err := channel.Run(ctx, syscallvm.NewProgram())
	if err == nil {
		err = resetProcess(ctx, channel, pid)
	}
	if err != nil {
		return fmt.Errorf("initialize a stub for restores: %w", err)
	}
	return nil
}

func resetProcess(ctx context.Context, channel *syscallvm.Channel, pid int) error {
	const addressSpaceEnd = 1<<47 - image.PageSize
	areas, err := procfs.ReadAreas(pid, "maps")
	if err != nil {
		return err
	}
	areas = slices.DeleteFunc(areas, func(area procfs.Area) bool { return !area.IsVDSO() })
	program := syscallvm.NewProgram()
	for _, area := range areas {
		program.Call("move the vDSO (needs a kernel without CONFIG_MSEAL_SYSTEM_MAPPINGS)", unix.SYS_MREMAP,
			area.Start, area.Size(), area.Size(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, plan.VDSOAddress+area.Start-areas[0].Start)
	}
	program.Call("unmap the executable", unix.SYS_MUNMAP, 0, syscallvm.ReservedStart)
	program.Call("unmap the stack", unix.SYS_MUNMAP, syscallvm.ReservedEnd, addressSpaceEnd-syscallvm.ReservedEnd)
	defaultAction := program.Words(0, 0, 0, 0)
	for signal := unix.Signal(1); signal <= 64; signal++ {
		if signal != unix.SIGKILL && signal != unix.SIGSTOP {
			program.Call("reset a signal disposition", unix.SYS_RT_SIGACTION, signal, defaultAction, 0, 8)
		}
	}
	_, err = channel.Run(ctx, program)
	return err
}

func addOpen(program *syscallvm.Program, path string, flags, descriptor int) {
	opened := program.CallResult("open "+path, unix.SYS_OPEN, path, flags)
	program.Call("duplicate a descriptor", unix.SYS_DUP3, opened, descriptor, unix.O_CLOEXEC)
	program.Call("close", unix.SYS_CLOSE, opened)
}

// AddPreparation adds the steps that make a stub ready for NewTarget. They fork the
// app's root process, which runs the rest of program and serves the channel from then on.
//
// The stub has been through Initialize, or was forked by one that has. It is pid
// 1 and the only process of its pid namespace, has /proc mounted and loopback
// up, and holds CAP_SYS_ADMIN, CAP_SYS_TIME and CAP_CHECKPOINT_RESTORE. Its
// descriptors are below image.InheritedDescriptorLimit. The restore drops all
// capabilities; user IDs, the bounding set and seccomp are left to the caller,
// who may run more programs before Start.
func AddPreparation(program *syscallvm.Program) {
	plan.AddRootFork(program)
	program.Call("create a time namespace (needs CONFIG_TIME_NS)", unix.SYS_UNSHARE, unix.CLONE_NEWTIME)
	addOpen(program, "/proc/self/timens_offsets", unix.O_WRONLY, timeOffsetsDescriptor)
	addOpen(program, "/proc/self/ns/time_for_children", unix.O_RDONLY, timeNamespaceDescriptor)
	addOpen(program, "/proc/sys/kernel/ns_last_pid", unix.O_WRONLY, plan.LastPIDDescriptor)

	// The staging descriptors are above the app's highest descriptor.
	limit := program.Buffer(16)
	program.Call("getrlimit", unix.SYS_GETRLIMIT, unix.RLIMIT_NOFILE, limit)
	program.Copy(limit, limit.Add(8), 8)
	program.Call("raise RLIMIT_NOFILE", unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, limit)
}
