//go:build linux

package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
)

const cpuPeriodMicroseconds = 100_000

// Limits bounds the resources of a group. Every field must be positive.
type Limits struct {
	MemoryBytes   int64
	CPUMillicores int
	MaxTasks      int
}

// Group is the cgroup of one sandbox at a time. It is not safe for concurrent use.
type Group struct {
	location location
	applied  Limits // a zero field is unlimited

	cpuMutex     sync.Mutex
	weightFactor float64
	isIdle       bool
}

// NewGroup creates a group without limits.
func (t *Tree) NewGroup() (*Group, error) {
	group := &Group{weightFactor: 1, location: t.location.joinPath(strconv.FormatUint(t.groupCount.Add(1), 10))}
	for _, directory := range group.location.listDirectories() {
		if err := os.Mkdir(directory, 0o755); err != nil {
			_ = group.Remove() // fails for the directories that were not created
			return nil, err
		}
	}
	return group, nil
}

// ListMembershipFiles returns the files to which a single-threaded process
// writes "0" to join the group. Under v1 these are the per-thread files, for
// which the kernel skips the machine-wide lock on fork and exit.
func (g *Group) ListMembershipFiles() []string {
	paths := g.location.listDirectories()
	for index, directory := range paths {
		paths[index] = filepath.Join(directory, "tasks")
		if directory == g.location.accounting {
			paths[index] = filepath.Join(directory, "cgroup.procs")
		}
	}
	return paths
}

// SetLimits writes the limits that differ from the current ones. After an
// error the group must not be reused.
func (g *Group) SetLimits(limits Limits) error {
	var err error
	if limits.MemoryBytes != g.applied.MemoryBytes {
		err = g.setMemoryLimit(limits.MemoryBytes)
	}
	if limits.CPUMillicores != g.applied.CPUMillicores {
		err = errors.Join(err, g.setCPULimit(limits.CPUMillicores))
	}
	if limits.MaxTasks != g.applied.MaxTasks {
		err = errors.Join(err, writeControl(g.location.pids, "pids.max", limits.MaxTasks))
	}
	g.applied = limits
	return err
}

func (g *Group) setCPULimit(millicores int) error {
	quota := millicores * cpuPeriodMicroseconds / 1000
	if g.location.isUnified {
		return writeControl(g.location.cpu, "cpu.max", fmt.Sprint(quota, " ", cpuPeriodMicroseconds))
	}
	return writeControl(g.location.cpu, "cpu.cfs_quota_us", quota)
}

func (g *Group) setMemoryLimit(limitBytes int64) error {
	type control struct {
		name       string
		value      int64
		isOptional bool // the file is absent if the kernel lacks that accounting
	}
	controls := []control{{"memory.max", limitBytes, false}, {"memory.swap.max", 0, true}}
	if !g.location.isUnified {
		controls = []control{{"memory.limit_in_bytes", limitBytes, false}, {"memory.memsw.limit_in_bytes", limitBytes, true}}
		if g.applied.MemoryBytes != 0 && limitBytes > g.applied.MemoryBytes {
			slices.Reverse(controls) // the memory limit may never exceed the memory+swap limit
		}
		// Under v1, socket buffers have a separate counter, which is off without a limit.
		controls = append(controls, control{"memory.kmem.tcp.limit_in_bytes", limitBytes, true})
	}
	for _, control := range controls {
		err := writeControl(g.location.memory, control.name, control.value)
		if err != nil && (!control.isOptional || !errors.Is(err, os.ErrNotExist)) {
			return err
		}
	}
	return nil
}

// CountOOMKills returns how many of the group's processes the kernel has killed
// for lack of memory since the group was created.
func (g *Group) CountOOMKills() int64 {
	name := "memory.oom_control"
	if g.location.isUnified {
		name = "memory.events"
	}
	return readCounters(filepath.Join(g.location.memory, name))["oom_kill"]
}

// removalMutex makes goroutines wait instead of threads: the kernel removes one cgroup at a time.
var removalMutex sync.Mutex

// Remove deletes the group, which must have no processes.
func (g *Group) Remove() error {
	removalMutex.Lock()
	defer removalMutex.Unlock()
	var err error
	for _, directory := range g.location.listDirectories() {
		err = errors.Join(err, os.Remove(directory))
	}
	return err
}
