//go:build linux

package cgroup

import (
	"os"
	"path/filepath"
)

// MemoryReader reads the memory available to this process and its sandboxes:
// the machine's, or less if an enclosing cgroup has a limit.
type MemoryReader struct {
	meminfoPath string
	directories []string // the enclosing cgroups
	isUnified   bool
}

// NewMemoryReader returns a reader for the cgroups of the calling process.
func NewMemoryReader() *MemoryReader {
	reader := &MemoryReader{meminfoPath: "/proc/meminfo"}
	own, err := findOwnLocation()
	if err != nil {
		return reader
	}
	reader.isUnified = own.isUnified
	for directory := own.memory; ; directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "cgroup.procs")); err != nil {
			return reader
		}
		reader.directories = append(reader.directories, directory)
	}
}

// ReadMemory returns the total and the available bytes. Page cache counts as available.
func (r *MemoryReader) ReadMemory() (totalBytes, availableBytes int64) {
	meminfo := readCounters(r.meminfoPath)
	totalBytes, availableBytes = meminfo["MemTotal:"]<<10, meminfo["MemAvailable:"]<<10
	limitName, usageName, prefix := "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"
	if r.isUnified {
		limitName, usageName, prefix = "memory.max", "memory.current", ""
	}
	machineBytes := totalBytes
	for _, directory := range r.directories {
		limit, err := readInteger(directory, limitName)
		if err != nil || limit >= machineBytes {
			continue // unlimited
		}
		usage, err := readInteger(directory, usageName)
		if err != nil {
			continue
		}
		counters := readCounters(filepath.Join(directory, "memory.stat"))
		pageCache := counters[prefix+"inactive_file"] + counters[prefix+"active_file"]
		totalBytes, availableBytes = min(totalBytes, limit), min(availableBytes, limit-usage+pageCache)
	}
	return totalBytes, availableBytes
}
