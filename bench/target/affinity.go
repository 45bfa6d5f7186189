package target

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CPURange is a set of consecutive CPUs.
type CPURange struct{ First, Count int }

// StartPinnedCirrus is StartCirrus with the hosts and their instances on hostCPUs.
// The other nodes and the calling process use the remaining CPUs.
func StartPinnedCirrus(ctx context.Context, executable, directory string, arguments []string, hostCPUs CPURange) (*Target, error) {
	var hostSet, otherSet unix.CPUSet
	if err := unix.SchedGetaffinity(0, &otherSet); err != nil {
		return nil, err
	}
	for index := range hostCPUs.Count {
		hostSet.Set(hostCPUs.First + index)
		otherSet.Clear(hostCPUs.First + index)
	}
	if otherSet.Count() == 0 {
		return nil, fmt.Errorf("%d CPUs for the host leave none for the load", hostCPUs.Count)
	}
	// A host inherits its affinity, because it sizes itself at its start.
	if err := setAffinity(os.Getpid(), &hostSet); err != nil {
		return nil, err
	}
	target, err := StartCirrus(ctx, executable, directory, arguments)
	if err != nil {
		return nil, err
	}
	for _, pid := range append(target.nonHostPIDs, os.Getpid()) {
		if err := setAffinity(pid, &otherSet); err != nil {
			target.Stop()
			return nil, err
		}
	}
	return target, nil
}

// Run calls work on a thread that is pinned to the CPUs. Processes that work starts inherit the affinity.
func (r CPURange) Run(work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var originalSet, set unix.CPUSet
	for index := range r.Count {
		set.Set(r.First + index)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &originalSet), unix.SchedSetaffinity(0, &set)); err != nil {
		return fmt.Errorf("pin a thread to %d CPUs from index %d: %w", r.Count, r.First, err)
	}
	return errors.Join(work(), unix.SchedSetaffinity(0, &originalSet))
}

func setAffinity(pid int, set *unix.CPUSet) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, set); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("set the CPU affinity of process %d: %w", pid, err)
		}
	}
	return err
}

// MeasureUtilization returns a function that reports the busy time and fraction of the CPUs since this call.
func (r CPURange) MeasureUtilization() func() (seconds, fraction float64) {
	startBusy, startIdle := r.readSeconds()
	return func() (seconds, fraction float64) {
		busy, idle := r.readSeconds()
		return busy - startBusy, (busy - startBusy) / (busy - startBusy + idle - startIdle)
	}
}

func (r CPURange) readSeconds() (busy, idle float64) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return math.NaN(), 0
	}
	statistics, err := filesystem.Stat()
	if err != nil {
		return math.NaN(), 0
	}
	for index := range r.Count {
		cpu := statistics.CPU[int64(r.First+index)]
		busy, idle = busy+cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, idle+cpu.Idle+cpu.Iowait
	}
	return busy, idle
}
