//go:build linux

// Package resourceview describes a machine that has the size of a sandbox's
// limits. Runtimes choose heap sizes and worker counts from /proc, /sys and two
// system calls, all of which would otherwise report the whole host.
//
// The description is static: it has capacities, and reports all of them as unused.
package resourceview

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
)

const (
	// Directory contains every file of a View.
	Directory = "/sys"
	// ProcDirectory has the replacements of ProcFiles.
	ProcDirectory = Directory + "/cirrus"
	// possibleCPUsPath keeps the host's value, because it sizes arrays that programs index with sched_getcpu.
	possibleCPUsPath = "/sys/devices/system/cpu/possible"
)

// ProcFiles are the files of /proc that a sandbox replaces. The real locks
// lists the open file description locks of every PID namespace.
var ProcFiles = []string{"cpuinfo", "locks", "meminfo", "stat"}

// copiedCPUFields are the fields of /proc/cpuinfo that do not depend on the number of CPUs.
var copiedCPUFields = []string{"vendor_id", "cpu family", "model", "model name", "stepping", "cpu MHz", "cache size", "flags"}

// View is the size of the machine that an app sees.
type View struct {
	CPUCount    int
	MemoryBytes int64
}

// NewView rounds the CPU limit up to whole CPUs, at most those of the host.
func NewView(limits cgroup.Limits) View {
	return View{CPUCount: min((limits.CPUMillicores+999)/1000, runtime.NumCPU()), MemoryBytes: limits.MemoryBytes}
}

// Host holds what every View copies from the real machine.
type Host struct {
	cpuFields, possibleCPUs string
	bootTime                uint64 // Unix seconds
}

// ReadHost describes this machine.
func ReadHost() (Host, error) {
	cpuInfo, err := os.ReadFile("/proc/cpuinfo")
	if err != nil {
		return Host{}, err
	}
	possibleCPUs, err := os.ReadFile(possibleCPUsPath)
	if err != nil {
		return Host{}, err
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return Host{}, err
	}
	stat, err := filesystem.Stat()
	host := Host{possibleCPUs: string(possibleCPUs), bootTime: stat.BootTime}
	firstCPU, _, _ := strings.Cut(string(cpuInfo), "\n\n")
	for line := range strings.Lines(firstCPU) {
		if name, _, _ := strings.Cut(line, ":"); slices.Contains(copiedCPUFields, strings.TrimSpace(name)) {
			host.cpuFields += line
		}
	}
	return host, err
}

// FormatFiles returns the contents of view's files by absolute path. Each is split
// into parts, so that the text that repeats for every CPU can be stored once.
func (h Host) FormatFiles(view View) map[string][]string {
	const noCPUTime, cpuPeriodMicroseconds = " 0 0 0 0 0 0 0 0 0 0\n", 100_000
	var cpuInfo []string
	var stat, memoryInfo strings.Builder
	stat.WriteString("cpu " + noCPUTime)
	for index := range view.CPUCount {
		cpuInfo = append(cpuInfo, fmt.Sprintf("processor\t: %d\n", index), h.cpuFields,
			fmt.Sprintf("physical id\t: 0\nsiblings\t: %[2]d\ncore id\t\t: %[1]d\ncpu cores\t: %[2]d\n\n", index, view.CPUCount))
		fmt.Fprintf(&stat, "cpu%d%s", index, noCPUTime)
	}
	fmt.Fprintf(&stat, "intr 0\nctxt 0\nbtime %d\nprocesses 0\nprocs_running 1\nprocs_blocked 0\nsoftirq 0%s", h.bootTime, noCPUTime)
	for _, name := range []string{"MemTotal", "MemFree", "MemAvailable"} {
		fmt.Fprintf(&memoryInfo, "%-15s %8d kB\n", name+":", view.MemoryBytes>>10)
	}
	for _, name := range []string{"Buffers", "Cached", "SwapCached", "Active", "Inactive", "SwapTotal", "SwapFree", "Shmem", "Slab", "SReclaimable"} {
		fmt.Fprintf(&memoryInfo, "%-15s %8d kB\n", name+":", 0)
	}
	cpuRange, cpuQuota := "0", view.CPUCount*cpuPeriodMicroseconds
	if view.CPUCount > 1 {
		cpuRange = fmt.Sprintf("0-%d", view.CPUCount-1)
	}
	formatLine := func(values ...any) []string { return []string{fmt.Sprintln(values...)} }
	return map[string][]string{
		ProcDirectory + "/cpuinfo":        cpuInfo,
		ProcDirectory + "/locks":          nil,
		ProcDirectory + "/meminfo":        {memoryInfo.String()},
		ProcDirectory + "/stat":           {stat.String()},
		possibleCPUsPath:                  {h.possibleCPUs},
		"/sys/devices/system/cpu/online":  formatLine(cpuRange),
		"/sys/devices/system/cpu/present": formatLine(cpuRange),
		// Libraries choose between the names of cgroup v2 and v1 by /proc/self/cgroup, which is the host's version.
		"/sys/fs/cgroup/cpu.max":                           formatLine(cpuQuota, cpuPeriodMicroseconds),
		"/sys/fs/cgroup/memory.max":                        formatLine(view.MemoryBytes),
		"/sys/fs/cgroup/memory.high":                       formatLine("max"),
		"/sys/fs/cgroup/cpu/cpu.cfs_quota_us":              formatLine(cpuQuota),
		"/sys/fs/cgroup/cpu/cpu.cfs_period_us":             formatLine(cpuPeriodMicroseconds),
		"/sys/fs/cgroup/memory/memory.limit_in_bytes":      formatLine(view.MemoryBytes),
		"/sys/fs/cgroup/memory/memory.soft_limit_in_bytes": formatLine(view.MemoryBytes),
	}
}
