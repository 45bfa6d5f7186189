package guard

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// A negative clock ID is the complement of a process or thread ID, followed by these bits.
const (
	clockIDShift       = 3
	clockIsThread      = 4
	clockKindMask      = 3
	clockKindUser      = 1 // CPUCLOCK_VIRT
	clockKindScheduler = 2 // CPUCLOCK_SCHED
	clockKindOther     = 3 // CLOCKFD
)

// transferValues copies values, which contain no pointers, from or to the memory of
// the calling thread. syscallNumber is process_vm_readv or process_vm_writev.
func transferValues[T any](c *blockedCall, syscallNumber uintptr, address uint64, values []T) (isComplete bool) {
	size := len(values) * int(unsafe.Sizeof(values[0]))
	local := unix.Iovec{Base: (*byte)(unsafe.Pointer(unsafe.SliceData(values))), Len: uint64(size)}
	remote := unix.RemoteIovec{Base: uintptr(address), Len: size}
	count, _, _ := unix.Syscall6(syscallNumber, uintptr(c.threadID), uintptr(unsafe.Pointer(&local)), 1, uintptr(unsafe.Pointer(&remote)), 1, 0)
	return int(count) == size
}

// findCPUTimeOffset sets cpuTimeOffsets for a call of getrusage, times or clock_gettime.
// They stay zero in a process that was not restored, or has since executed another program.
func (c *blockedCall) findCPUTimeOffset() (err error) {
	var address [1]uint64
	var headers [1]plan.CPUTimeHeader
	if !transferValues(c, unix.SYS_PROCESS_VM_READV, plan.CPUTimePointerAddress, address[:]) || !transferValues(c, unix.SYS_PROCESS_VM_READV, address[0], headers[:]) {
		return nil
	}
	header := &headers[0]
	if c.caller, err = c.callers.readIDs(int(c.threadID)); err != nil {
		return err
	}
	if pid, isOther := c.findOtherProcessOfClock(); isOther {
		for _, process := range c.readProcessCPUTimes(header) {
			if process.PID == int64(pid) {
				c.cpuTimeOffsets[0] = process.Self
			}
		}
		return nil
	}
	if int64(c.caller.innerPID) != header.PID {
		return nil
	}
	findThreadTime := func(id int) image.CPUTime {
		threads := make([]plan.ThreadCPUTime, min(header.ThreadCount, plan.MaxCPUTimeEntryCount))
		transferValues(c, unix.SYS_PROCESS_VM_READV, address[0]+uint64(unsafe.Sizeof(*header)), threads)
		for _, thread := range threads {
			if thread.ID == int64(id) {
				return thread.CPUTime
			}
		}
		return image.CPUTime{}
	}
	selector, ownID := int(int32(c.arguments[0])), c.caller.innerThreadID
	isUsage, targetID := c.number == unix.SYS_GETRUSAGE, ^(selector >> clockIDShift)
	switch {
	case c.number == unix.SYS_TIMES:
		c.cpuTimeOffsets = [2]image.CPUTime{header.Self, c.sumReapedCPUTimes(header)}
	case isUsage && selector == unix.RUSAGE_CHILDREN:
		c.cpuTimeOffsets[0] = c.sumReapedCPUTimes(header)
	case isUsage && selector == unix.RUSAGE_THREAD, selector == unix.CLOCK_THREAD_CPUTIME_ID:
		c.cpuTimeOffsets[0] = findThreadTime(ownID)
	case selector >= 0:
		c.cpuTimeOffsets[0] = header.Self
	case selector&clockKindMask == clockKindOther:
	case selector&clockIsThread != 0 && targetID == 0:
		c.cpuTimeOffsets[0] = findThreadTime(ownID)
	case selector&clockIsThread != 0:
		c.cpuTimeOffsets[0] = findThreadTime(targetID)
	default:
		c.cpuTimeOffsets[0] = header.Self
	}
	return nil
}

// findOtherProcessOfClock returns the ID of the process whose CPU clock the call reads, if that is not the caller.
func (c *blockedCall) findOtherProcessOfClock() (pid int, isOther bool) {
	clockID := int(int32(c.arguments[0]))
	pid = ^(clockID >> clockIDShift)
	isProcessClock := clockID < 0 && clockID&clockIsThread == 0 && clockID&clockKindMask != clockKindOther
	return pid, c.number == unix.SYS_CLOCK_GETTIME && isProcessClock && pid != 0 && pid != c.caller.innerPID
}

func (c *blockedCall) readProcessCPUTimes(header *plan.CPUTimeHeader) []plan.ProcessCPUTime {
	processes := make([]plan.ProcessCPUTime, min(header.ProcessCount, plan.MaxCPUTimeEntryCount))
	transferValues(c, unix.SYS_PROCESS_VM_READV, header.ProcessTableAddress, processes) // zeros after an error
	return processes
}

// sumReapedCPUTimes returns what the children that the caller has reaped, before or after the checkpoint, had used until then.
func (c *blockedCall) sumReapedCPUTimes(header *plan.CPUTimeHeader) image.CPUTime {
	sum := header.Children
	for _, child := range c.readProcessCPUTimes(header) {
		if child.ReaperPID == header.PID &&
			procfs.IsGone(unix.Access(procfs.FormatPath(int(c.threadID), fmt.Sprint("root/proc/", child.PID)), unix.F_OK)) {
			sum = sum.Add(child.Self).Add(child.Children)
		}
	}
	return sum
}

func (c *blockedCall) hasCPUTimeOffset() bool { return c.cpuTimeOffsets != [2]image.CPUTime{} }

// adjustOutput modifies the structure at address, unless the pointer is null or the app has unmapped it.
func adjustOutput[T any](c *blockedCall, address uint64, adjust func(*T)) {
	if output := make([]T, 1); transferValues(c, unix.SYS_PROCESS_VM_READV, address, output) {
		adjust(&output[0])
		transferValues(c, unix.SYS_PROCESS_VM_WRITEV, address, output)
	}
}

// addCPUTimeOffset corrects the output of the call, which has succeeded.
func (c *blockedCall) addCPUTimeOffset() {
	const tickNanoseconds = 10_000_000 // USER_HZ
	offset, children := c.cpuTimeOffsets[0], c.cpuTimeOffsets[1]
	switch c.number {
	case unix.SYS_TIMES:
		adjustOutput(c, c.arguments[0], func(ticks *[4]int64) {
			for index, nanoseconds := range []int64{offset.User, offset.System, children.User, children.System} {
				ticks[index] += nanoseconds / tickNanoseconds
			}
		})
	case unix.SYS_GETRUSAGE:
		adjustOutput(c, c.arguments[1], func(usage *[2]unix.Timeval) {
			usage[0], usage[1] = unix.NsecToTimeval(usage[0].Nano()+offset.User), unix.NsecToTimeval(usage[1].Nano()+offset.System)
		})
	case unix.SYS_CLOCK_GETTIME:
		if clockID := int32(c.arguments[0]); clockID < 0 && clockID&clockKindMask == clockKindUser {
			offset.System = 0
		}
		adjustOutput(c, c.arguments[1], func(value *unix.Timespec) { *value = unix.NsecToTimespec(value.Nano() + offset.User + offset.System) })
	}
}
