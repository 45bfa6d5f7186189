package guard

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// Machine supplies the results of the system calls that report a machine's size.
// The guard answers them because a process can have only one seccomp listener.
type Machine interface {
	// EncodeAffinity returns the CPU mask of sched_getaffinity.
	EncodeAffinity() []byte
	// EncodeSystemInfo returns a struct sysinfo.
	EncodeSystemInfo() []byte
}

func (c *blockedCall) isMachineQuery() bool {
	return c.number == unix.SYS_SCHED_GETAFFINITY || c.number == unix.SYS_SYSINFO
}

// answerMachineQuery leaves invalid arguments to the kernel, which returns the right errno.
func (g *Guard) answerMachineQuery(call *blockedCall) {
	result := response{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	switch {
	case g.machine == nil:
	case call.number == unix.SYS_SYSINFO:
		if call.writeOutput(call.arguments[0], g.machine.EncodeSystemInfo()) {
			result = response{}
		}
	default:
		mask, bufferSize := g.machine.EncodeAffinity(), int(uint32(call.arguments[1]))
		if bufferSize >= len(mask) && bufferSize%8 == 0 && call.writeOutput(call.arguments[2], mask) {
			result = response{value: uint64(len(mask))}
		}
	}
	_ = call.sendResponse(result) // fails if the thread was killed
}

// writeOutput copies data to address in the caller's memory.
func (c *blockedCall) writeOutput(address uint64, data []byte) (isWritten bool) {
	var memory int
	err := retryWhileExhausted(func() (err error) {
		memory, err = unix.Open("/proc/"+strconv.Itoa(int(c.threadID))+"/mem", unix.O_WRONLY|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return false
	}
	defer unix.Close(memory)
	if !c.isBlocked() {
		return false // the thread was killed, and its ID may have been reused
	}
	length, _ := unix.Pwrite(memory, data, int64(address))
	return length == len(data)
}
