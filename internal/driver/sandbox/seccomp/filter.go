//go:build linux

// Package seccomp assembles the system call filter of a sandbox.
//
// The filter is installed before the sandbox is built and the app restored, so
// it allows mount, chroot, setns, sethostname and clone with namespace flags. The kernel refuses
// those to the app, which has none of those capabilities and cannot create a user namespace.
package seccomp

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// InstructionSize is the size of struct sock_filter.
const InstructionSize = 8

// highestReviewedCall makes the filter an allow list: newer calls, and the x32
// ABI, fail with ENOSYS as on an older kernel.
const highestReviewedCall = unix.SYS_FUTEX_REQUEUE

// forbiddenCalls administer the machine or inspect other processes, and fail with EPERM.
var forbiddenCalls = []uint32{
	unix.SYS_ACCT, unix.SYS_BPF, unix.SYS_CLOCK_SETTIME, unix.SYS_DELETE_MODULE,
	unix.SYS_FANOTIFY_INIT, unix.SYS_FINIT_MODULE, unix.SYS_FSCONFIG, unix.SYS_FSMOUNT, unix.SYS_FSOPEN,
	unix.SYS_FSPICK, unix.SYS_INIT_MODULE, unix.SYS_IOPERM, unix.SYS_IOPL, unix.SYS_KCMP,
	unix.SYS_KEXEC_FILE_LOAD, unix.SYS_KEXEC_LOAD, unix.SYS_LOOKUP_DCOOKIE, unix.SYS_MIGRATE_PAGES,
	unix.SYS_MODIFY_LDT, unix.SYS_MOUNT_SETATTR, unix.SYS_MOVE_PAGES, unix.SYS_OPEN_BY_HANDLE_AT,
	unix.SYS_OPEN_TREE, unix.SYS_PERF_EVENT_OPEN, unix.SYS_PIVOT_ROOT, unix.SYS_PROCESS_MADVISE,
	unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_PTRACE, unix.SYS_QUOTACTL,
	unix.SYS_QUOTACTL_FD, unix.SYS_REBOOT, unix.SYS_SETDOMAINNAME,
	unix.SYS_SETTIMEOFDAY, unix.SYS_SWAPOFF, unix.SYS_SWAPON, unix.SYS_SYSFS, unix.SYS_SYSLOG,
	unix.SYS_UMOUNT2, unix.SYS_USELIB, unix.SYS_USERFAULTFD, unix.SYS_USTAT, unix.SYS_VHANGUP,
	unix.SYS_VMSPLICE,
}

// unavailableCalls create kernel objects that a snapshot cannot hold, or that
// would outlive the sandbox. They fail with ENOSYS, on which runtimes fall back
// to other interfaces.
var unavailableCalls = []uint32{
	unix.SYS_IO_URING_SETUP, unix.SYS_IO_URING_ENTER, unix.SYS_IO_URING_REGISTER, unix.SYS_IO_SETUP,
	unix.SYS_ADD_KEY, unix.SYS_KEYCTL, unix.SYS_REQUEST_KEY, unix.SYS_MEMFD_SECRET, unix.SYS_CACHESTAT,
	unix.SYS_MQ_OPEN, unix.SYS_MQ_UNLINK,
}

// SystemVCalls pass this filter, which a slot installs before it knows its apps. The
// sandboxes without an IPC namespace of their own share one, so their guard must refuse these calls.
var SystemVCalls = []uint32{
	unix.SYS_MSGGET, unix.SYS_MSGCTL, unix.SYS_MSGRCV, unix.SYS_MSGSND,
	unix.SYS_SEMGET, unix.SYS_SEMCTL, unix.SYS_SEMOP, unix.SYS_SEMTIMEDOP,
	unix.SYS_SHMGET, unix.SYS_SHMCTL, unix.SYS_SHMAT,
}

// Loads of the fields of struct seccomp_data.
var (
	loadCallNumber   = bpf.LoadAbsolute{Off: 0, Size: 4}
	loadArchitecture = bpf.LoadAbsolute{Off: 4, Size: 4}
)

func loadArgument(index uint32) bpf.Instruction {
	return bpf.LoadAbsolute{Off: 16 + 8*index, Size: 4}
}

type block = []bpf.Instruction

var allow = block{bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}}

func returnErrno(errno unix.Errno) block {
	return block{bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(errno)}}
}

// matchAny runs body, which must return, if the accumulator is one of values.
func matchAny(values []uint32, body block) block {
	var tests block
	for index, value := range values {
		tests = append(tests, bpf.JumpIf{Cond: bpf.JumpEqual, Val: value, SkipTrue: uint8(len(values) - index)})
	}
	return slices.Concat(tests, block{bpf.Jump{Skip: uint32(len(body))}}, body)
}

// buildSocketRules allows Unix, TCP, UDP and routing sockets, which keeps every
// other protocol's kernel code out of reach.
func buildSocketRules() block {
	allowProtocols := func(protocols ...uint32) block {
		return slices.Concat(block{loadArgument(2)}, matchAny(protocols, allow), returnErrno(unix.EPROTONOSUPPORT))
	}
	// With another type, protocol 0 selects SCTP or DCCP.
	const socketTypeMask = 0xf
	internetRules := slices.Concat(
		block{loadArgument(1), bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: socketTypeMask}},
		matchAny([]uint32{unix.SOCK_STREAM, unix.SOCK_DGRAM}, allowProtocols(0, unix.IPPROTO_TCP, unix.IPPROTO_UDP)),
		returnErrno(unix.EPROTONOSUPPORT),
	)
	return slices.Concat(
		block{loadArgument(0)},
		matchAny([]uint32{unix.AF_UNIX}, allow),
		matchAny([]uint32{unix.AF_INET, unix.AF_INET6}, internetRules),
		matchAny([]uint32{unix.AF_NETLINK}, allowProtocols(unix.NETLINK_ROUTE)),
		returnErrno(unix.EAFNOSUPPORT),
	)
}

// buildSocketOptionRules refuses IPv6 flow labels. They stay in the network namespace
// for minutes after their socket, where the slot's next tenant could read them.
func buildSocketOptionRules() block {
	const flowLabelManager = 32 // IPV6_FLOWLABEL_MGR
	ipv6Rules := slices.Concat(block{loadArgument(2)}, matchAny([]uint32{flowLabelManager}, returnErrno(unix.ENOPROTOOPT)), allow)
	return slices.Concat(block{loadArgument(1)}, matchAny([]uint32{unix.IPPROTO_IPV6}, ipv6Rules), allow)
}

// buildIoctlRules keeps the kernel's line disciplines, other than the default, out of reach of a pseudoterminal.
func buildIoctlRules() block {
	return slices.Concat(block{loadArgument(1)}, matchAny([]uint32{unix.TIOCSETD}, returnErrno(unix.EPERM)), allow)
}

func buildFilter() block {
	return slices.Concat(
		block{loadArchitecture, bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.AUDIT_ARCH_X86_64, SkipTrue: 1}},
		returnErrno(unix.ENOSYS),
		block{loadCallNumber, bpf.JumpIf{Cond: bpf.JumpLessOrEqual, Val: highestReviewedCall, SkipTrue: 1}},
		returnErrno(unix.ENOSYS),
		matchAny([]uint32{unix.SYS_SOCKET, unix.SYS_SOCKETPAIR}, buildSocketRules()),
		matchAny([]uint32{unix.SYS_SETSOCKOPT}, buildSocketOptionRules()),
		matchAny([]uint32{unix.SYS_IOCTL}, buildIoctlRules()),
		matchAny(forbiddenCalls, returnErrno(unix.EPERM)),
		matchAny(unavailableCalls, returnErrno(unix.ENOSYS)),
		// The CPU numbers that an app sees are not the host's, so pinning succeeds without effect.
		matchAny([]uint32{unix.SYS_SCHED_SETAFFINITY}, returnErrno(0)),
		allow,
	)
}

// AssembleFilter returns the filter as an array of struct sock_filter.
func AssembleFilter() ([]byte, error) {
	instructions, err := bpf.Assemble(buildFilter())
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.NativeEndian, instructions)
}
