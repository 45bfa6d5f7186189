package guard

import (
	"errors"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// blockedCall is a system call that waits for the guard.
type blockedCall struct {
	notification
	listener uintptr
	callers  *callerCache
	// mayReserve is false for a thread that has already tried to reserve gaps.
	mayReserve bool

	// What must happen before the call executes.
	regions []region      // to convert, in a restored process
	gaps    []image.Range // to reserve, in any other process
	// imageAreas are the whole areas of the mapped parts of regions.
	imageAreas []procfs.Area
	// canGrowInPlace is set for an mremap that the kernel will not move although it may.
	canGrowInPlace bool

	// cpuTimeOffsets are added to the call's output. Only times has a second one, for the children.
	cpuTimeOffsets [2]image.CPUTime
	caller         callerIDs // set if there is an offset
}

// handle completes the call. If that is impossible, it kills the process and
// returns the cause: runtimes ignore madvise errors and would use stale memory.
func (c *blockedCall) handle() error {
	inspect := c.findCPUTimeOffset
	if c.number == unix.SYS_MADVISE || c.number == unix.SYS_MREMAP {
		inspect = c.inspectAddressSpace
	}
	err := retryWhileExhausted(inspect)
	if err == nil && len(c.regions) == 0 && len(c.gaps) == 0 && !c.hasCPUTimeOffset() {
		_ = c.sendResponse(response{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}) // fails if the thread was killed
		return nil
	}
	if err == nil && c.answerCPUClock() {
		return nil
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var thread *tracee.Thread
	if err == nil && c.isBlocked() {
		thread, err = tracee.Attach(int(c.threadID))
	}
	if thread != nil {
		return c.emulateCall(thread)
	}
	if !c.isBlocked() {
		return nil // the thread was killed, and its ID may have been reused
	}
	return errors.Join(err, unix.Kill(int(c.threadID), unix.SIGKILL))
}

// retryWhileExhausted repeats step while the host lacks a descriptor or memory,
// so that a passing shortage delays an app instead of killing it.
func retryWhileExhausted(step func() error) error {
	const timeout, interval = 10 * time.Second, 5 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(interval) {
		err := step()
		exhausted := errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
		if !exhausted || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *blockedCall) isBlocked() bool {
	return issueRequest(c.listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&c.id)) == nil
}

func (c *blockedCall) sendResponse(message response) error {
	message.id = c.id
	return issueRequest(c.listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&message))
}

func (c *blockedCall) discardsContent() bool {
	return c.number == unix.SYS_MADVISE && slices.Contains(discardingAdvice, uint32(c.arguments[2]))
}

// allowsConcurrentAccess reports whether other threads may legitimately write to
// the range during the call, because its content stays at the same address.
func (c *blockedCall) allowsConcurrentAccess() bool {
	if c.number == unix.SYS_MREMAP {
		return c.arguments[3]&unix.MREMAP_MAYMOVE == 0 || c.canGrowInPlace
	}
	return c.number == unix.SYS_MADVISE && !c.discardsContent()
}

func (c *blockedCall) getAddresses() image.Range {
	return image.Range{Start: c.arguments[0], End: (c.arguments[0] + c.arguments[1] + image.PageSize - 1) &^ (image.PageSize - 1)}
}

// inspectAddressSpace sets regions or gaps.
func (c *blockedCall) inspectAddressSpace() error {
	addresses := c.getAddresses()
	onlyShrinks := c.number == unix.SYS_MREMAP && c.arguments[2] <= addresses.Size() && c.arguments[3]&^unix.MREMAP_MAYMOVE == 0
	if onlyShrinks || addresses.Start%image.PageSize != 0 {
		return nil
	}
	finder, err := procfs.OpenAreaFinder(int(c.threadID))
	if err != nil {
		return err
	}
	defer finder.Close()
	markers, err := finder.FindAreas(image.Range{Start: plan.MarkerAddress, End: plan.MarkerAddress + 1})
	if err != nil {
		return err
	}
	if len(markers) == 0 || markers[0].File.Inode == 0 {
		// The process was not restored, or has since executed another program.
		if c.mayReserve {
			c.gaps = findScatteredGaps(finder)
		}
		return nil
	}
	areas, err := finder.FindAreas(addresses)
	c.regions = selectRegions(areas, addresses, markers[0].File, c.number == unix.SYS_MREMAP)
	c.imageAreas = slices.DeleteFunc(areas, func(area procfs.Area) bool { return area.Shared || area.File != markers[0].File })
	if err == nil && len(c.regions) > 0 && c.number == unix.SYS_MREMAP && c.arguments[3] == unix.MREMAP_MAYMOVE {
		areas, err = finder.FindAreas(image.Range{Start: addresses.End, End: addresses.Start + c.arguments[2]})
		c.canGrowInPlace = len(areas) == 0
	}
	return err
}

// emulateCall converts the regions and then makes thread repeat its call from
// the stub's code, which the filter allows.
func (c *blockedCall) emulateCall(thread *tracee.Thread) (err error) {
	// The thread stops on its return from the call, before it sees this errno.
	if c.sendResponse(response{errno: -int32(unix.ENOMEM)}) != nil {
		_ = thread.WaitForStop()
		thread.Detach()
		return nil
	}
	stopped := []*tracee.Thread{thread}
	defer func() {
		if _, aliveErr := unix.PtraceGetEventMsg(thread.ID); aliveErr != nil {
			err = nil // the process was already being killed
		} else if err != nil {
			_ = unix.Kill(thread.ID, unix.SIGKILL)
		}
		for _, member := range slices.Backward(stopped) {
			member.Detach()
		}
	}()
	if err := thread.WaitForStop(); err != nil {
		return err
	}
	if len(c.gaps) > 0 {
		reserveGaps(thread, c.gaps)
		return nil
	}
	if c.allowsConcurrentAccess() {
		if err := retryWhileExhausted(func() error {
			status, err := procfs.ReadFields(thread.ID, "status")
			if err == nil {
				stopped, err = tracee.StopProcess(status.GetInt("Tgid"), stopped)
			}
			return err
		}); err != nil {
			return err
		}
	}
	if c.discardsContent() {
		if isComplete, err := c.discardPages(thread); err != nil || isComplete {
			thread.Registers.Rax = 0
			return err
		}
	} else {
		for _, region := range c.regions {
			if err := copyToAnonymous(thread, region); err != nil {
				return err
			}
		}
	}
	thread.Registers.Rax, err = thread.Syscall(syscallvm.SyscallAddress, int(c.number), c.arguments[:]...)
	if err == nil && c.hasCPUTimeOffset() {
		c.addCPUTimeOffset()
	}
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno && errno != unix.ESRCH {
		thread.Registers.Rax, err = -uint64(errno), nil
	}
	return err
}
