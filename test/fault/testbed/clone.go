package testbed

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/harness"
)

var readinessClient = &http.Client{Timeout: readinessAttemptTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// Clone boots a copy of a running machine's disk at another IP address, with the same
// name, --machine and paths. No partition applies to it. While it runs, it explains no error of a request.
//
// Repair powers it off. All other faults must have been repaired by then.
func (c *Cluster) Clone(original *Machine) *Fault {
	clone := &Machine{Node: original.Node, cluster: c, spec: original.spec, networkIndex: c.network.getCloneIndex(), clonedDataDir: original.DataDir + ".clone"}
	clone.spec.IP = c.network.formatIP(clone.networkIndex).String()
	clone.AdminAddress = strings.Replace(original.AdminAddress, original.spec.IP, clone.spec.IP, 1)
	clone.LogFile = clone.clonedDataDir + ".log"

	pause := c.Pause(original)
	original.runTool("cp", "-a", "--sparse=always", original.DataDir, clone.clonedDataDir)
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
	return fault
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
