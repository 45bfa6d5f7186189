//go:build linux

package sandbox

import (
	"net"
	"net/netip"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// visitSockets is an egress.SocketVisitor. It omits a socket or a process that ends meanwhile.
func (s *Sandbox) visitSockets(selectSocket func(source, destination netip.AddrPort) func(descriptor int)) {
	initPID, err := s.ReadInitPID()
	if err != nil {
		return
	}
	visitors := map[string]func(int){} // by link target
	for _, socket := range listTCPSockets(procfs.FormatPath(initPID, "")) {
		if visit := selectSocket(newAddrPort(socket.LocalAddr, socket.LocalPort), newAddrPort(socket.RemAddr, socket.RemPort)); visit != nil {
			visitors[formatSocketLink(socket.Inode)] = visit
		}
	}
	visitTreeSockets(initPID, visitors)
}

// RaiseListenBacklog gives the app's listeners on port the backlog of a restored listener.
// A listener that it cannot access keeps the app's backlog.
func (s *Sandbox) RaiseListenBacklog(port int) {
	initPID, err := s.ReadInitPID()
	if err != nil {
		return
	}
	visitors := map[string]func(int){}
	for _, listener := range listListeners(procfs.FormatPath(initPID, ""), port) {
		visitors[formatSocketLink(listener.Inode)] = func(descriptor int) { _ = unix.Listen(descriptor, plan.ListenBacklog) }
	}
	visitTreeSockets(initPID, visitors)
}

// visitTreeSockets calls each of visitors, whose keys are link targets, once if initPID or a descendant has that socket.
func visitTreeSockets(initPID int, visitors map[string]func(int)) {
	for pids := []int{initPID}; len(pids) > 0 && len(visitors) > 0; {
		visitProcessSockets(pids[0], visitors)
		children, _ := procfs.ListChildren(pids[0])
		pids = append(pids[1:], children...)
	}
}

// visitProcessSockets deletes the visitors that it has called.
func visitProcessSockets(pid int, visitors map[string]func(int)) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return
	}
	defer unix.Close(process)
	numbers, _ := procfs.ListNumbers(pid, "fd")
	for _, number := range numbers {
		target := readDescriptorLink(pid, number)
		if visitors[target] == nil {
			continue
		}
		if socket, err := unix.PidfdGetfd(process, number, 0); err == nil {
			if readDescriptorLink(os.Getpid(), socket) == target { // the app may have reused number
				visitors[target](socket)
				delete(visitors, target)
			}
			unix.Close(socket)
		}
	}
}

func readDescriptorLink(pid, descriptor int) string {
	target, _ := os.Readlink(procfs.FormatPath(pid, "fd/"+strconv.Itoa(descriptor)))
	return target
}

// formatSocketLink returns a socket's link target in /proc/PID/fd.
func formatSocketLink(inode uint64) string { return "socket:[" + strconv.FormatUint(inode, 10) + "]" }

func newAddrPort(ip net.IP, port uint64) netip.AddrPort {
	address, _ := netip.AddrFromSlice(ip)
	return netip.AddrPortFrom(address.Unmap(), uint16(port))
}
