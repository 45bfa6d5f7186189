// Package target starts, on this machine, the systems that a benchmark compares:
// a Cirrus cluster, and two chained hops of each peer proxy.
package target

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	// Domain is the domain of every target's services.
	Domain = "localhost"

	startTimeout = 3 * time.Minute
	pollInterval = 10 * time.Millisecond
)

// Target is a running system under test.
type Target struct {
	// Routers and TLSRouters hold the addresses that clients connect to.
	Routers, TLSRouters []string
	// API is nil for a peer.
	API *client.Client
	// HostDirectories are the data directories of Cirrus's hosts.
	HostDirectories []string

	// proxyPIDs are the processes that carry request bytes, without the apps.
	proxyPIDs             []int
	hostPIDs, nonHostPIDs []int

	mutex    sync.Mutex // lets children start concurrently
	children []*exec.Cmd
}

// StartCirrus runs executable as cirrus dev in directory.
func StartCirrus(ctx context.Context, executable, directory string, arguments []string) (*Target, error) {
	target := &Target{}
	var cluster *clusterfile.Cluster
	command := exec.Command(executable, append([]string{"dev", "--port", "0", "--restart=false", "--data-dir", directory}, arguments...)...)
	err := target.startChild(ctx, command, func() (err error) {
		cluster, err = clusterfile.Read(directory)
		return err
	})
	if err == nil {
		target.API, err = client.New(client.Config{URLs: cluster.ListAPIURLs(), Token: cluster.Token})
	}
	if err != nil {
		target.Stop()
		return nil, err
	}
	for _, node := range cluster.Nodes {
		if node.Role == pki.RoleRouter {
			target.Routers = append(target.Routers, node.Address)
			target.TLSRouters = append(target.TLSRouters, node.TLSAddress)
		}
		if node.Role == pki.RoleHost {
			target.HostDirectories = append(target.HostDirectories, node.DataDir)
			target.hostPIDs = append(target.hostPIDs, node.PID)
		} else {
			target.nonHostPIDs = append(target.nonHostPIDs, node.PID)
		}
		if node.Role != pki.RoleController {
			target.proxyPIDs = append(target.proxyPIDs, node.PID)
		}
	}
	return target, nil
}

// startChild starts command and polls checkReady until it returns nil.
func (t *Target) startChild(ctx context.Context, command *exec.Cmd, checkReady func() error) error {
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := command.Start(); err != nil {
		return err
	}
	t.mutex.Lock()
	t.children = append(t.children, command)
	t.mutex.Unlock()
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(pollInterval) {
		err := checkReady()
		if err == nil {
			return nil
		}
		var exit unix.Siginfo
		_ = unix.Waitid(unix.P_PID, command.Process.Pid, &exit, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
		if exit.Signo != 0 || ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("%s did not become ready: %w", command.Path, err)
		}
	}
}

func (t *Target) startServer(ctx context.Context, command *exec.Cmd, address string) error {
	return t.startChild(ctx, command, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// KillFirstHost ends one of Cirrus's hosts as a crash would.
func (t *Target) KillFirstHost() error { return unix.Kill(t.hostPIDs[0], unix.SIGKILL) }

// Stop ends every process of the target.
func (t *Target) Stop() {
	for _, child := range slices.Backward(t.children) {
		_ = child.Process.Signal(syscall.SIGTERM)
	}
	for _, child := range t.children {
		_ = child.Wait()
	}
}

// Usage is what the operating system reports for both hops together.
type Usage struct {
	CPUTime        time.Duration
	AnonymousBytes int64
}

// ReadUsage returns the CPU time so far and the current resident anonymous memory.
func (t *Target) ReadUsage() (usage Usage, err error) {
	for _, pid := range t.proxyPIDs {
		const schedulerClock = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
		var cpuTime unix.Timespec
		if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpuTime); err != nil {
			return usage, fmt.Errorf("read CPU time of process %d: %w", pid, err)
		}
		process, err := procfs.NewProc(pid)
		if err != nil {
			return usage, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return usage, err
		}
		usage.CPUTime += time.Duration(cpuTime.Nano())
		usage.AnonymousBytes += int64(status.RssAnon)
	}
	return usage, nil
}
