//go:build linux

package process

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"

	prometheusprocfs "github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const ignoredSignalsField = 33 // of proc_pid_stat(5)

// appProcess is one process of an app, with its pid in the host's namespace.
type appProcess struct {
	pid, parentPID int
	hasChildren    bool
}

// visitProcesses calls visit for the app's processes, children before their parents
// and newer ones first, until it returns false.
func visitProcesses(box *sandbox.Sandbox, visit func(appProcess) bool) {
	var visitChildren func(parentPID int) (hasChildren, mayContinue bool)
	visitChildren = func(parentPID int) (bool, bool) {
		children, _ := procfs.ListChildren(parentPID) // fails if the process has ended
		for _, pid := range slices.Backward(children) {
			hasChildren, mayContinue := visitChildren(pid)
			if !mayContinue || !visit(appProcess{pid, parentPID, hasChildren}) {
				return true, false
			}
		}
		return len(children) > 0, true
	}
	if initPID, err := box.ReadInitPID(); err == nil {
		visitChildren(initPID)
	}
}

// isGoProgram looks for the header of the ELF note with Go's build ID, which linkers put in the first page.
func (p appProcess) isGoProgram() bool {
	const noteTypeAndName = "\x04\x00\x00\x00Go\x00\x00"
	executable, err := os.Open(procfs.FormatPath(p.pid, "exe"))
	if err != nil {
		return false
	}
	defer executable.Close()
	firstPage, _ := io.ReadAll(io.LimitReader(executable, 4096)) // a short read lacks the note
	return bytes.Contains(firstPage, []byte(noteTypeAndName))
}

// IsBusy implements driver.Inspector.
func (i *instance) IsBusy() bool { return i.sandbox.HasRunnableThread() || i.sandbox.IsGuardBusy() }

// IsAwaitingReply implements driver.Inspector.
func (i *instance) IsAwaitingReply() bool {
	return len(i.sandbox.ReadEgressActivity().AwaitedDestinations) > 0
}

// listPortSockets returns the app's listeners and its ends of the connections to them.
func (i *instance) listPortSockets() (portSockets prometheusprocfs.NetTCP, err error) {
	initPID, err := i.sandbox.ReadInitPID()
	if err != nil {
		return nil, driver.ErrInstanceExited
	}
	fileSystem, err := prometheusprocfs.NewFS(procfs.FormatPath(initPID, ""))
	if err != nil {
		return nil, err
	}
	sockets, err := fileSystem.NetTCP() //nolint:staticcheck // netlink would need a socket in the namespace of the sandbox
	if err != nil {
		return nil, err
	}
	ipv6Sockets, err := fileSystem.NetTCP6() //nolint:staticcheck // netlink would need a socket in the namespace of the sandbox
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, socket := range append(sockets, ipv6Sockets...) {
		if socket.LocalPort == uint64(i.address.Port()) {
			portSockets = append(portSockets, socket)
		}
	}
	return portSockets, nil
}

// CountConnections implements driver.Inspector.
func (i *instance) CountConnections() (counts driver.ConnectionCounts, err error) {
	sockets, err := i.listPortSockets()
	for _, socket := range sockets {
		switch {
		case socket.St == unix.BPF_TCP_LISTEN:
			counts.ListenerCount++
			counts.QueuedCount += int(socket.RxQueue)
		case socket.Inode != 0:
			counts.AcceptedCount++
		}
	}
	return counts, err
}
