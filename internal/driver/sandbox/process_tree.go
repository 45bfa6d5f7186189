//go:build linux

package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	procstatus "cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// exhaustionTimeout bounds the wait of one step of a shutdown for a free descriptor.
const exhaustionTimeout = 2 * time.Second

// retryWhileExhausted keeps a passing lack of descriptors from costing an app its signal.
func retryWhileExhausted(step func() error) error {
	for deadline := time.Now().Add(exhaustionTimeout); ; time.Sleep(time.Millisecond) {
		if err := step(); !IsExhausted(err) || time.Now().After(deadline) {
			return err
		}
	}
}

// appProcess is one process of an app. Pids of a sandbox are allocated cyclically
// from their own namespace, so directory does not name another process for a long time.
type appProcess struct {
	directory string // in the sandbox's procfs
	parentPID int
}

// processTree holds the processes of an app by their pids inside the sandbox.
type processTree map[int]appProcess

// openProcessTree lists the app's processes through a descriptor of the sandbox's
// procfs, so that no directory can name a process of another sandbox.
func (s *Sandbox) openProcessTree() (tree processTree, initDirectory string, closeTree func(), err error) {
	initPID, err := s.ReadInitPID()
	if err != nil {
		return nil, "", nil, err
	}
	root, err := unix.Open(fmt.Sprintf("/proc/%d/root/proc", initPID), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, "", nil, err
	}
	if _, err := s.ReadInitPID(); err != nil { // initPID may have been reused before the open
		unix.Close(root)
		return nil, "", nil, err
	}
	if err := retryWhileExhausted(func() (err error) {
		tree, err = readProcessTree("/proc/self/fd/" + strconv.Itoa(root))
		return err
	}); err != nil {
		unix.Close(root)
		return nil, "", nil, err
	}
	return tree, fmt.Sprintf("/proc/self/fd/%d/%d", root, image.InitPID), func() { unix.Close(root) }, nil
}

// readProcessTree omits a process only if that has exited.
func readProcessTree(procDirectory string) (processTree, error) {
	entries, err := os.ReadDir(procDirectory)
	tree := processTree{}
	for _, entry := range entries {
		pid, _ := strconv.Atoi(entry.Name()) // zero for other entries
		if pid <= image.InitPID {
			continue
		}
		directory := filepath.Join(procDirectory, entry.Name())
		if stat, err := readTaskStat(directory); err == nil {
			tree[pid] = appProcess{directory: directory, parentPID: stat.getInteger(parentPIDField)}
		} else if IsExhausted(err) {
			return nil, err
		}
	}
	return tree, err
}

// findServers returns the processes that have a listening socket on port and no
// ancestor with one. If there is none, it returns the main process.
func findServers(tree processTree, initDirectory string, port int) (servers []int) {
	if len(tree) > 1 {
		var sockets []string
		for _, listener := range listListeners(initDirectory, port) {
			sockets = append(sockets, formatSocketLink(listener.Inode))
		}
		isListening := map[int]bool{}
		for pid, process := range tree {
			isListening[pid] = process.hasAnyDescriptor(sockets)
		}
		for pid := range tree {
			if isListening[pid] && !slices.ContainsFunc(tree.listAncestors(pid), func(ancestor int) bool { return isListening[ancestor] }) {
				servers = append(servers, pid)
			}
		}
	}
	if len(servers) == 0 {
		return []int{image.RootPID}
	}
	return servers
}

func listListeners(processDirectory string, port int) (listeners procfs.NetTCP) {
	for _, socket := range listTCPSockets(processDirectory) {
		if socket.St == unix.BPF_TCP_LISTEN && socket.LocalPort == uint64(port) {
			listeners = append(listeners, socket)
		}
	}
	return listeners
}

//nolint:staticcheck // The replacement of NetTCP needs a netlink socket inside the sandbox.
func listTCPSockets(processDirectory string) procfs.NetTCP {
	filesystem, err := procfs.NewFS(processDirectory)
	if err != nil {
		return nil
	}
	ipv4Sockets, _ := filesystem.NetTCP()  // fails after the process has exited
	ipv6Sockets, _ := filesystem.NetTCP6() // also fails without IPv6
	return append(ipv4Sockets, ipv6Sockets...)
}

func (p appProcess) listEntries(pattern string) []string {
	if p.directory == "" {
		return nil // the main process had exited
	}
	paths, _ := filepath.Glob(p.directory + pattern) // the patterns are well formed
	return paths
}

func (p appProcess) hasAnyDescriptor(targets []string) bool {
	return slices.ContainsFunc(p.listEntries("/fd/*"), func(link string) bool {
		target, _ := os.Readlink(link)
		return slices.Contains(targets, target)
	})
}

// hasExited is false while any thread runs, since the main thread can exit before the others.
func (p appProcess) hasExited() bool {
	if p.directory == "" {
		return true
	}
	threads, err := os.ReadDir(p.directory + "/task")
	return !IsExhausted(err) && !slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		stat, err := readTaskStat(p.directory + "/task/" + thread.Name())
		return IsExhausted(err) || err == nil && stat[0] != "Z" && stat[0] != "X"
	})
}

// handlesSignal is also true for an init that waits in sigtimedwait, which unblocks the signal meanwhile.
func (p appProcess) handlesSignal(signal unix.Signal) bool {
	contents, _ := os.ReadFile(p.directory + "/status") // Both fail if the process has exited.
	call, _ := os.ReadFile(p.directory + "/syscall")
	status := procstatus.ParseFields(string(contents))
	return (status.GetNumber("SigCgt", 16)|status.GetNumber("SigBlk", 16))&(1<<(signal-1)) != 0 ||
		strings.HasPrefix(string(call), strconv.Itoa(unix.SYS_RT_SIGTIMEDWAIT)+" ")
}

// sendSignal fails if the process has exited.
func (p appProcess) sendSignal(signal unix.Signal) error {
	return retryWhileExhausted(func() error {
		// A descriptor of a process's directory is accepted as a pidfd.
		process, err := unix.Open(p.directory, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err == nil {
			pidfd(process).sendSignal(signal)
			unix.Close(process)
		}
		return err
	})
}

func (t processTree) listAncestors(pid int) (ancestors []int) {
	// The length check ends a cycle, which is possible because the tree was not read atomically.
	for pid = t[pid].parentPID; pid > image.InitPID && len(ancestors) < len(t); pid = t[pid].parentPID {
		ancestors = append(ancestors, pid)
	}
	return ancestors
}
