package testbed

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// eventDirectory is where instances find their machine's event socket. They see
// the host's /usr, and the mount on it exists only in the host's mount namespace.
const eventDirectory = "/usr/src"

// Machine runs one node.
type Machine struct {
	clusterfile.Node

	cluster        *Cluster
	spec           dev.NodeSpec
	networkIndex   int
	stack          *stack // nil while the power is off
	blockedSources []net.IP
	process        *process

	// clonedDataDir, which only a clone has, is the directory that its node sees at DataDir.
	clonedDataDir string
}

type process struct {
	*os.Process
	exited         chan struct{}
	isExitExpected atomic.Bool
}

func (m *Machine) getSocketDirectory() string { return m.DataDir + ".sockets" }

func (m *Machine) connectNetwork() {
	m.cluster.namesByIP.Store(m.spec.IP, m.Name)
	var err error
	m.stack, err = m.cluster.network.createStack(m.networkIndex)
	require.NoError(m.cluster.t, err)
	m.applyBlockedSources()
}

func (m *Machine) applyBlockedSources() {
	if m.stack != nil {
		require.NoError(m.cluster.t, m.stack.setBlockedSources(m.blockedSources))
	}
}

// destroyNetwork discards the machine's sockets without a FIN or a reset.
func (m *Machine) destroyNetwork() {
	if m.stack != nil {
		m.stack.namespace.Close()
		m.stack = nil
	}
}

// ListUsableCPUs returns the CPUs on which the calling thread may run.
func ListUsableCPUs(t *testing.T) (indexes []int) {
	var usable unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &usable))
	for index := 0; len(indexes) < usable.Count(); index++ {
		if usable.IsSet(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// prepareHostThread sets what the host inherits from the calling thread.
func (m *Machine) prepareHostThread() error {
	if cpus := m.cluster.options.HostCPUs; cpus != nil {
		if err := unix.SchedSetaffinity(0, cpus); err != nil {
			return fmt.Errorf("set the CPU affinity: %w", err)
		}
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create a mount namespace: %w", err)
	}
	return os.NewSyscallError("mount "+eventDirectory, unix.Mount(m.getSocketDirectory(), eventDirectory, "", unix.MS_BIND, ""))
}

// isEgressFlag matches the flags with which `cirrus dev` opens networks. The test app needs only the broker, and the first release has none.
func isEgressFlag(argument string) bool {
	return argument == "--allow-host-access" || strings.HasPrefix(argument, "--allow-network=")
}

// startNode fails the test if the node later exits by itself.
func (m *Machine) startNode() {
	c, stack := m.cluster, m.stack
	started, pids := &process{exited: make(chan struct{})}, make(chan int)
	go func() {
		defer close(started.exited)
		err := stack.runInside(func() error {
			if m.clonedDataDir != "" {
				if err := m.mountClonedDisk(); err != nil {
					return err
				}
			}
			if m.Role == pki.RoleHost {
				if err := m.prepareHostThread(); err != nil {
					return err
				}
			}
			// Otherwise each of a hundred nodes would size its threads for the whole machine.
			arguments := append([]string{"GOMAXPROCS=2", c.executable}, slices.DeleteFunc(c.layout.BuildArguments(m.spec), isEgressFlag)...)
			if m.Role == pki.RoleHost {
				arguments = append(arguments, "--event-loops=2") // The default for two threads is one, which would hide races between loops.
			}
			if m.Role == pki.RoleHost && c.broker != nil {
				arguments = append(arguments, fmt.Sprintf("--allow-network=%s/32", c.network.formatIP(clientIndex)))
			}
			if m.Role == pki.RoleRouter {
				arguments = append(arguments, "--trusted-proxies="+c.network.formatIP(c.network.getProxyIndex()).String())
			}
			return dev.RunProcess(context.Background(), "env", arguments, m.LogFile, func(pid int) {
				started.Process, _ = os.FindProcess(pid)
				pids <- pid
			})
		})
		if !started.isExitExpected.Load() {
			c.t.Errorf("%s exited: %v", m.Name, err)
		}
	}()
	select {
	case m.PID = <-pids:
		m.process = started
	case <-started.exited:
		c.t.FailNow()
	}
}

func (m *Machine) signalNode(signal syscall.Signal) {
	if signal == syscall.SIGKILL {
		m.process.isExitExpected.Store(true)
		m.cluster.orphans = append(m.cluster.orphans, listDescendants(m.PID)...)
	}
	_ = m.process.Signal(signal) // startNode reports an earlier exit.
}

func (m *Machine) killNode() {
	if m.process != nil {
		m.signalNode(syscall.SIGKILL)
		<-m.process.exited
	}
}
