package guard

import (
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// hints are the flags that affect only speed and core dumps. discardPages drops them.
var hints = []struct {
	flag   string
	advice uint64
}{
	{"hg", unix.MADV_HUGEPAGE}, {"nh", unix.MADV_NOHUGEPAGE}, {"dd", unix.MADV_DONTDUMP},
	{"sr", unix.MADV_SEQUENTIAL}, {"rr", unix.MADV_RANDOM}, {"mg", unix.MADV_MERGEABLE},
}

// repeatAdvice gives each part of addresses the advice and the lock of the area that it has replaced.
// A hint of any part applies to all, since differing flags would divide the range and make mremap fail.
func repeatAdvice(thread *tracee.Thread, areas []procfs.Area, addresses image.Range) error {
	var flags []string
	for _, area := range areas {
		if !area.Overlaps(addresses) {
			continue
		}
		flags = append(flags, area.Flags...)
		if err := applyFlags(thread, area.Intersect(addresses), area.Flags); err != nil {
			return err
		}
	}
	for _, hint := range hints {
		if slices.Contains(flags, hint.flag) {
			_, _ = thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MADVISE, addresses.Start, addresses.Size(), hint.advice) // optional
		}
	}
	return nil
}

// applyFlags sets the lock and the advice of procfs.AdviceByFlag that flags name.
func applyFlags(thread *tracee.Thread, addresses image.Range, flags []string) error {
	const lockOnFault = 1 // MLOCK_ONFAULT
	for _, flag := range flags {
		if advice, found := procfs.AdviceByFlag[flag]; found {
			if _, err := thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MADVISE, addresses.Start, addresses.Size(), uint64(advice)); err != nil {
				return err
			}
		}
	}
	if slices.Contains(flags, "lo") {
		var lockFlags uint64
		if slices.Contains(flags, "lf") {
			lockFlags = lockOnFault
		}
		// The call reports ENOMEM for PROT_NONE although it sets the lock, and fails if the app has lowered RLIMIT_MEMLOCK.
		_, _ = thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MLOCK2, addresses.Start, addresses.Size(), lockFlags)
	}
	return nil
}
