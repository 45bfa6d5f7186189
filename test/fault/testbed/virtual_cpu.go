package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
)

const (
	statInterval = 25 * time.Millisecond
	statUnit     = 10 * time.Millisecond // USER_HZ
)

// virtualCPU is an equal share of a physical CPU. Its cgroup has a busy loop at idle
// priority, so it is always runnable and its neighbors cannot borrow its time.
// A CPU quota would not do: under cgroups v1 no instance could have a larger one.
type virtualCPU struct {
	physicalIndex int
	group         *cgroup.Group
	// statPath replaces the host's /proc/stat. The busy loop's time counts as idle there.
	statPath string
}

func newCPUSet(indexes ...int) *unix.CPUSet {
	set := &unix.CPUSet{}
	for _, index := range indexes {
		set.Set(index)
	}
	return set
}

func (c *Cluster) createVirtualCPUs() {
	usableCPUs, hostsPerCPU := ListUsableCPUs(c.t), c.options.HostsPerCPU
	hostCPUCount := (len(c.Hosts) + hostsPerCPU - 1) / hostsPerCPU
	require.Less(c.t, hostCPUCount, len(usableCPUs), "CPUs for hosts")
	c.setProcessAffinity(usableCPUs[hostCPUCount:])
	tree, err := cgroup.NewTree()
	require.NoError(c.t, err)
	var idleLoops sync.WaitGroup
	c.t.Cleanup(func() {
		idleLoops.Wait()
		c.setProcessAffinity(usableCPUs)
		_ = tree.Close() // Instances may still be exiting. Main removes what is left.
	})
	for index, host := range c.Hosts {
		group, err := tree.NewGroup()
		require.NoError(c.t, err)
		if filepath.Base(group.ListMembershipFiles()[0]) != "tasks" {
			c.t.Skip("HostsPerCPU needs cgroups v1, where a thread can join a group")
		}
		host.virtualCPU = &virtualCPU{physicalIndex: usableCPUs[index/hostsPerCPU], group: group, statPath: host.DataDir + ".stat"}
		statFile, err := os.Create(host.virtualCPU.statPath)
		require.NoError(c.t, err)
		idleLoops.Go(func() {
			defer statFile.Close()
			if err := runOnOwnThread(func() error { return c.runIdleLoop(host.virtualCPU, statFile) }); err != nil {
				c.t.Errorf("idle loop of %s: %v", host.Name, err)
			}
		})
	}
}

// setProcessAffinity confines the test process, and so the nodes that it starts later.
func (c *Cluster) setProcessAffinity(cpus []int) {
	threads, err := procfs.AllThreads(os.Getpid())
	require.NoError(c.t, err)
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, newCPUSet(cpus...)); !errors.Is(err, unix.ESRCH) {
			require.NoError(c.t, err)
		}
	}
}

// addThread moves a thread to the virtual CPU. threadID 0 is the calling thread.
func (v *virtualCPU) addThread(threadID int) error {
	err := os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(threadID, newCPUSet(v.physicalIndex)))
	for _, path := range v.group.ListMembershipFiles() {
		err = errors.Join(err, os.WriteFile(path, fmt.Append(nil, threadID), 0))
	}
	return err
}

// attachHostThread requires that the calling thread has a mount namespace of its own.
func (v *virtualCPU) attachHostThread() error {
	return errors.Join(os.NewSyscallError("mount /proc/stat", unix.Mount(v.statPath, "/proc/stat", "", unix.MS_BIND, "")), v.addThread(0))
}

// runIdleLoop runs the busy loop of cpu, and updates statFile, until the test ends.
func (c *Cluster) runIdleLoop(cpu *virtualCPU, statFile *os.File) error {
	command := exec.Command("chrt", "--idle", "0", "sh", "-c", "while :; do :; done")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	loop, err := procfs.NewProc(command.Process.Pid)
	err = errors.Join(err, cpu.addThread(command.Process.Pid))
	for start := time.Now(); err == nil && c.t.Context().Err() == nil; time.Sleep(statInterval) {
		var times procfs.ProcSchedstat
		if times, err = loop.Schedstat(); err == nil {
			idleTime := time.Duration(times.RunningNanoseconds) * time.Duration(c.options.HostsPerCPU)
			line := fmt.Appendf(nil, "cpu%d %12d 0 0 %12d 0 0 0 0 0 0\n", cpu.physicalIndex, (time.Since(start)-idleTime)/statUnit, idleTime/statUnit)
			_, err = statFile.WriteAt(line, 0)
		}
	}
	return err
}
