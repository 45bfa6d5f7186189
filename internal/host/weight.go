package host

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// memoryBytesPerWeight is the memory that one CPU needs to count fully: four instances of the default size.
const memoryBytesPerWeight = 2 << 30

// measureWeight returns the size of this host for placement: its CPU count, unless it has too little memory for that.
func measureWeight() uint32 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for an invalid pointer.
	memoryWeight := (machine.Totalram*uint64(machine.Unit) + memoryBytesPerWeight - 1) / memoryBytesPerWeight
	return uint32(min(uint64(runtime.NumCPU()), memoryWeight))
}
