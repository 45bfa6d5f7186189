//go:build linux

package cgroup

import (
	"io/fs"
	"os"
	"path/filepath"
)

// minTreeWeight matches the runnable threads that the host process has even on one CPU.
const minTreeWeight = 4

// raiseCPUWeight gives the tree the weight of one thread per CPU where it competes with single threads.
// All instances together would otherwise get no more than one busy thread of any other process.
func (t *Tree) raiseCPUWeight(parent location, procFS fs.FS, cpuCount int) error {
	if parent.isUnified || isInAutogroup(parent, procFS) { // The whole host has one default weight, and would starve.
		return nil
	}
	return (&Group{location: t.location}).SetCPUWeight(float64(max(minTreeWeight, cpuCount)))
}

func isInAutogroup(own location, procFS fs.FS) bool {
	_, err := os.Stat(filepath.Join(own.cpu, "release_agent")) // only in the root, where autogroups apply
	isEnabled, _ := fs.ReadFile(procFS, "sys/kernel/sched_autogroup_enabled")
	autogroup, _ := fs.ReadFile(procFS, "self/autogroup")
	return err == nil && string(isEnabled) == "1\n" && len(autogroup) > 0
}
