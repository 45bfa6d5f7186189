package testbed

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/harness"
)

var readinessClient = &http.Client{Timeout: readinessAttemptTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// CloneFault is a running clone.
type CloneFault struct {
	*Fault
	clone *Machine
}

// IsolateOriginal partitions the original from all other machines, the clone included.
func (f *CloneFault) IsolateOriginal() *Fault {
	isolation, original := f.cluster.Isolate(f.machines...), f.machines[0]
	cloneIP := f.cluster.network.formatIP(f.clone.networkIndex)
	original.blockedSources = append(original.blockedSources, cloneIP)
	original.applyBlockedSources()
	reconnect := isolation.undo
	isolation.undo = func() {
		original.blockedSources = slices.DeleteFunc(original.blockedSources, cloneIP.Equal)
		reconnect()
	}
	return isolation
}

// WaitUntilReady returns when the clone has replaced its original.
func (f *CloneFault) WaitUntilReady() {
	harness.WaitUntil(f.cluster.t, "the clone of "+f.clone.Name+" is ready", f.clone.isReady)
}

// Clone boots a copy of a running machine's disk at another IP address, with the same
// name, --machine and paths. No partition applies to it. While it runs, it explains no error of a request.
//
// Repair powers it off. All other faults must have been repaired by then.
func (c *Cluster) Clone(original *Machine) *CloneFault {
	clone := &Machine{Node: original.Node, cluster: c, spec: original.spec, networkIndex: c.network.getCloneIndex(), clonedDataDir: original.DataDir + ".clone"}
	clone.spec.IP = c.network.formatIP(clone.networkIndex).String()
	clone.AdminAddress = strings.Replace(original.AdminAddress, original.spec.IP, clone.spec.IP, 1)
	clone.LogFile = clone.clonedDataDir + ".log"

	pause := c.Pause(original)
	// A system call that was in progress, or an instance, can still remove a file during the copy.
	harness.WaitUntil(c.t, "the disk of "+original.Name+" is copied", func() bool {
		return os.RemoveAll(clone.clonedDataDir) == nil && exec.Command("cp", "-a", "--sparse=always", original.DataDir, clone.clonedDataDir).Run() == nil
	})
	pause.Repair()
	// This file names a process of the original, which a clone with its own kernel would not find.
	require.NoError(c.t, os.RemoveAll(filepath.Join(clone.clonedDataDir, "driver", "supervisor")))

	isController := original.Role == pki.RoleController
	fault := c.beginFault("clone "+original.Name, []*Machine{original}, &promise.Fault{AffectsControllers: isController})
	original.process.isExitExpected.Store(isController) // A clone replaces a controller that the others cannot reach.
	clone.connectNetwork()
	clone.startNode()
	fault.Start, fault.undo = fault.entries[0].Start, func() {
		if original.Role == pki.RoleHost && clone.isReady() { // It has replaced the original, so its loss is that of a host.
			defer c.failMachines("power off the clone of", []*Machine{original}, func(*Machine) {}, func(*Machine) {}).Repair()
		}
		require.NoError(c.t, netlink.LinkSetNoMaster(clone.stack.bridgePort))
		clone.killNode()
		clone.destroyNetwork()
		require.NoError(c.t, os.RemoveAll(clone.clonedDataDir))
		if isController {
			original.superviseUntilReady()
		}
	}
	c.t.Cleanup(clone.killNode)
	return &CloneFault{fault, clone}
}

// mountClonedDisk acts on the calling thread, from which the node inherits the mount.
func (m *Machine) mountClonedDisk() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	return os.NewSyscallError("mount "+m.DataDir, unix.Mount(m.clonedDataDir, m.DataDir, "", unix.MS_BIND, ""))
}

func (m *Machine) isReady() bool {
	response, _ := harness.Fetch(readinessClient, "http://"+m.AdminAddress+"/readyz")
	return response.Status == http.StatusOK
}

// superviseUntilReady restarts the node whenever it exits, as a service manager would.
func (m *Machine) superviseUntilReady() {
	harness.WaitUntil(m.cluster.t, m.Name+" is ready", func() bool {
		select {
		case <-m.process.exited:
			m.startNode()
		default:
		}
		return m.isReady()
	})
	m.process.isExitExpected.Store(false)
}
