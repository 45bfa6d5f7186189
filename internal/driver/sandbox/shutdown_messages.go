//go:build linux

package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// mapHostPIDs adds the descendants of the host's process parentPID to hostPIDs, by their pids inside the sandbox.
func mapHostPIDs(parentPID int, hostPIDs map[int]int) {
	children, _ := procfs.ListChildren(parentPID) // fails if the process has ended
	for _, child := range children {
		status, _ := procfs.ReadText(child, "status") // likewise
		_, line, _ := strings.Cut(status, "\nNSpid:")
		line, _, _ = strings.Cut(line, "\n")
		if pid, err := strconv.Atoi(line[strings.LastIndexByte(line, '\t')+1:]); err == nil {
			hostPIDs[pid] = child
		}
		mapHostPIDs(child, hostPIDs)
	}
}

// hasRequestFrom reports whether a stopped process has a connection to accept, or unread data
// from wrapper in a pipe or Unix socket. It misses data on an open TCP connection, and a closed pipe.
func (d *signalDelivery) hasRequestFrom(wrapper processTree) bool {
	var wrapperPID int
	var wrapperFiles []string
	for pid, process := range wrapper {
		wrapperPID = d.hostPIDs[pid]
		for _, link := range process.listEntries("/fd/[1-9]*") { // Its own input, such as a here-document, is no message.
			target, _ := os.Readlink(link) // fails if it has been closed
			wrapperFiles = append(wrapperFiles, target)
		}
	}
	for pid, process := range d.stopped {
		for _, link := range process.listEntries("/fd/*") {
			target, _ := os.Readlink(link) // likewise
			isSharedPipe := strings.HasPrefix(target, "pipe:") && slices.Contains(wrapperFiles, target)
			if !isSharedPipe && !strings.HasPrefix(target, "socket:") {
				continue
			}
			if descriptor, err := copyDescriptor(d.hostPIDs[pid], filepath.Base(link)); err == nil {
				hasRequest := hasUnreadRequest(descriptor, isSharedPipe, wrapperPID)
				unix.Close(descriptor)
				if hasRequest {
					return true
				}
			}
		}
	}
	return false
}

func copyDescriptor(hostPID int, name string) (int, error) {
	number, err := strconv.Atoi(name)
	if err != nil {
		return -1, err
	}
	process, err := unix.PidfdOpen(hostPID, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(process)
	return unix.PidfdGetfd(process, number, 0)
}

func hasUnreadRequest(descriptor int, isPipe bool, senderPID int) bool {
	request := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
	if _, err := unix.Poll(request, 0); err != nil || request[0].Revents&unix.POLLIN == 0 {
		return false
	}
	if isListener, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN); isPipe || isListener == 1 {
		return true
	}
	// The peer of a socket pair is the process that created it. A socket is also readable at its end.
	peer, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	unreadBytes, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ) // zero after an error
	return err == nil && peer.Pid != 0 && int(peer.Pid) == senderPID && unreadBytes > 0
}
