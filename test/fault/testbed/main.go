// Package testbed runs a cluster with each node on an emulated machine, injects
// faults into it under load, and checks the promises.
//
// A machine is a network namespace and a data directory. The tests themselves
// run in a further private namespace, which holds the bridges and the clients.
package testbed

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
	"cirrus.example/cirrus/test/harness"
)

const childVariable = "CIRRUS_TESTBED_CHILD"

var isInPrivateNamespace bool

// Main runs the tests in new network and mount namespaces. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	flag.Parse()
	switch {
	case !sandbox.IsPrivileged() || testing.Short():
		m.Run() // Start skips each test.
	case os.Getenv(childVariable) == "":
		err = runChild()
	default:
		if err = preparePrivateNamespace(); err == nil {
			harness.Main(m)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// SkipWithoutRoot must precede any build, for which Main then has no directory.
func SkipWithoutRoot(t *testing.T) {
	harness.SkipInShortTier(t)
	if !isInPrivateNamespace {
		t.Skip("the fault suite needs root, for network namespaces and loop devices")
	}
}

func runChild() error {
	runtime.LockOSThread() // Pdeathsig follows the thread.
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Env = append(os.Environ(), childVariable+"=1", "NO_PROXY=*")
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	// The child builds programs, but cannot download their modules.
	if err := harness.DownloadModules(); err != nil {
		return err
	}
	defer removeAbandonedCgroups()
	return command.Run()
}

// removeAbandonedCgroups removes the cgroups of killed hosts, as the next host would at its start.
func removeAbandonedCgroups() {
	if tree, err := cgroup.NewTree(); err == nil {
		_ = tree.Close()
	}
}

func preparePrivateNamespace() error {
	addresses, err := net.InterfaceAddrs()
	if err != nil || len(addresses) > 0 {
		return errors.Join(err, fmt.Errorf("%s is set, but the network namespace is not new: it has the addresses %v", childVariable, addresses))
	}
	isInPrivateNamespace = true
	return netlink.LinkSetUp(newLinkReference("lo"))
}
