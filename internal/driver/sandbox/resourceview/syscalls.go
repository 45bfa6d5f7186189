//go:build linux

package resourceview

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// EncodeAffinity returns the CPU mask that sched_getaffinity reports, in whole 64-bit words.
func (v View) EncodeAffinity() []byte {
	mask := make([]byte, (v.CPUCount+63)/64*8)
	for index := range v.CPUCount {
		mask[index/8] |= 1 << (index % 8)
	}
	return mask
}

// EncodeSystemInfo returns the struct that sysinfo reports.
func (v View) EncodeSystemInfo() []byte {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // fails only for an invalid pointer
	// The struct is built in a zeroed buffer, so that its padding holds none of the host's memory.
	encoded := make([]byte, unsafe.Sizeof(host))
	info := (*unix.Sysinfo_t)(unsafe.Pointer(&encoded[0]))
	info.Uptime, info.Procs, info.Unit = host.Uptime, 1, 1
	info.Totalram, info.Freeram = uint64(v.MemoryBytes), uint64(v.MemoryBytes)
	return encoded
}
