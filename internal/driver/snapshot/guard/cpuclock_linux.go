package guard

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// callerIDs identifies the thread of a blockedCall. The inner IDs are those in the sandbox.
type callerIDs struct{ hostPID, innerPID, innerThreadID int }

// callerCache halves the cost of a read of CPU time. Its zero value is empty.
type callerCache struct {
	expiry        time.Time
	idsByThreadID map[int]callerIDs
}

func (c *callerCache) readIDs(threadID int) (ids callerIDs, err error) {
	const lifetime = 50 * time.Millisecond // too short for the kernel to reuse a thread ID
	if now := time.Now(); now.After(c.expiry) {
		c.expiry, c.idsByThreadID = now.Add(lifetime), map[int]callerIDs{}
	}
	ids, found := c.idsByThreadID[threadID]
	if !found {
		if ids, err = readCallerIDs(threadID); err == nil {
			c.idsByThreadID[threadID] = ids
		}
	}
	return ids, err
}

// readCallerIDs avoids procfs.ReadFields, which takes longer than all else that a call needs.
func readCallerIDs(threadID int) (callerIDs, error) {
	var buffer [1024]byte
	status, err := readPrefix(procfs.FormatPath(threadID, "status"), buffer[:])
	parseLastNumber := func(key string) int {
		_, line, _ := bytes.Cut(status, []byte(key))
		line, _, _ = bytes.Cut(line, []byte("\n"))
		number, _ := strconv.Atoi(string(line[bytes.LastIndexByte(line, '\t')+1:])) // zero after an error
		return number
	}
	return callerIDs{parseLastNumber("\nTgid:"), parseLastNumber("\nNStgid:"), parseLastNumber("\nNSpid:")}, err
}

func readPrefix(path string, buffer []byte) ([]byte, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	size, err := unix.Read(descriptor, buffer)
	return buffer[:max(size, 0)], err
}

// answerCPUClock completes a clock_gettime without ptrace. It returns false for any other
// call, clock or invalid pointer, which the thread must then execute itself.
func (c *blockedCall) answerCPUClock() (isAnswered bool) {
	if _, isOther := c.findOtherProcessOfClock(); c.number != unix.SYS_CLOCK_GETTIME || isOther {
		return false
	}
	nanoseconds, offset := c.readCPUClock(int(int32(c.arguments[0]))), c.cpuTimeOffsets[0]
	value := []unix.Timespec{unix.NsecToTimespec(nanoseconds + offset.User + offset.System)}
	if nanoseconds == 0 || !c.isBlocked() || !transferValues(c, unix.SYS_PROCESS_VM_WRITEV, c.arguments[1], value) {
		return false
	}
	_ = c.sendResponse(response{}) // fails if the thread was killed
	return true
}

// readCPUClock takes a clock of the calling process or of one of its threads. It returns zero if it cannot read it.
func (c *blockedCall) readCPUClock(clockID int) (nanoseconds int64) {
	var path string
	switch targetID := ^(clockID >> clockIDShift); {
	case clockID < 0 && clockID&clockKindMask != clockKindScheduler:
		return 0
	case clockID == unix.CLOCK_PROCESS_CPUTIME_ID, clockID < 0 && clockID&clockIsThread == 0:
		var value unix.Timespec
		_ = unix.ClockGettime(int32(^c.caller.hostPID<<clockIDShift|clockKindScheduler), &value) // zero after an error
		return value.Nano()
	case clockID == unix.CLOCK_THREAD_CPUTIME_ID, targetID == 0, targetID == c.caller.innerThreadID:
		path = "schedstat"
	default:
		path = fmt.Sprintf("root/proc/%d/task/%d/schedstat", c.caller.innerPID, targetID)
	}
	var buffer [64]byte
	content, _ := readPrefix(procfs.FormatPath(int(c.threadID), path), buffer[:])
	runTime, _, _ := bytes.Cut(content, []byte(" "))
	nanoseconds, _ = strconv.ParseInt(string(runTime), 10, 64) // zero after either error
	return nanoseconds
}
