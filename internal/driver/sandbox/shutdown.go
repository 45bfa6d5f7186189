//go:build linux

package sandbox

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	shutdownPollInterval = 10 * time.Millisecond
	// exhaustionTimeout bounds the wait of one step of a shutdown for a free descriptor.
	exhaustionTimeout = 2 * time.Second
)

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

// Terminate asks the app to exit, and returns when it has sent its last signal or
// exited is closed. From now on the sandbox ends with its last process, and not
// with the main process.
//
// The servers are the topmost processes that listen on port, and their ancestors
// are wrappers such as npm or a shell. Both get SIGTERM first; each wrapper can delay the rest by half of what is left of gracePeriod.
// The other processes, such as workers and sidecars, get it once no server needs them, unless a wrapper seems to have sent it.
func (s *Sandbox) Terminate(port int, gracePeriod time.Duration, exited <-chan struct{}) {
	s.SendSignal(syscallvm.ReapAllSignal)
	tree, initDirectory, closeTree, err := s.openProcessTree()
	if err != nil {
		s.SendSignal(unix.SIGTERM) // needs no descriptor, which the host may lack
		return
	}
	defer closeTree()
	servers, wrappers := processTree{}, processTree{}
	for _, pid := range findServers(tree, initDirectory, port) {
		servers[pid] = tree[pid]
		for _, ancestor := range tree.listAncestors(pid) {
			wrappers[ancestor] = tree[ancestor]
		}
	}
	if _, isServer := servers[image.RootPID]; !isServer {
		wrappers[image.RootPID] = tree[image.RootPID] // it is not an ancestor of a daemonized server
	}
	delivery := &signalDelivery{initDirectory: initDirectory, port: port, killTime: time.Now().Add(gracePeriod)}
	delivery.processPauser = processPauser{tree: tree, hostPIDs: map[int]int{}, pauseGuard: s.PauseGuard, resumers: map[int]func(){}}
	if initPID, err := s.ReadInitPID(); err == nil && len(wrappers) > 0 {
		mapHostPIDs(initPID, delivery.hostPIDs)
	}
	others := maps.Clone(tree)
	maps.DeleteFunc(others, func(pid int, _ appProcess) bool { return servers.hasProcess(pid) || wrappers.hasProcess(pid) })
	handlers := others.selectHandlers()
	delivery.terminateServers(servers, wrappers, tree.selectPausableWorkers(handlers, servers))

	for len(others) > 0 && servers.hasThreadOutside("Z", "X") {
		select {
		case <-exited:
			return
		case <-time.After(5 * shutdownPollInterval):
		}
	}
	delivery.terminateOthers(others, handlers, wrappers)
}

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

func (p appProcess) getMainThreadDirectory() string {
	return p.directory + "/task/" + filepath.Base(p.directory)
}

func (p appProcess) hasExited() bool { return !processTree{0: p}.hasThreadOutside("Z", "X") }

func (t processTree) hasProcess(pid int) bool { return t[pid].directory != "" }

func (t processTree) listAncestors(pid int) (ancestors []int) {
	// The length check ends a cycle, which is possible because the tree was not read atomically.
	for pid = t[pid].parentPID; pid > image.InitPID && len(ancestors) < len(t); pid = t[pid].parentPID {
		ancestors = append(ancestors, pid)
	}
	return ancestors
}

// hasThreadOutside reports whether a thread is in none of states, which are those of proc_pid_stat(5).
func (t processTree) hasThreadOutside(states ...string) bool {
	for _, process := range t {
		for _, directory := range process.listEntries("/task/*") {
			if stat, err := readTaskStat(directory); err == nil && !slices.Contains(states, stat[0]) {
				return true
			}
		}
	}
	return false
}

func (t processTree) sendSignal(signal unix.Signal) {
	for _, pid := range slices.Sorted(maps.Keys(t)) {
		// A descriptor of a process's directory is accepted as a pidfd.
		_ = retryWhileExhausted(func() error { // also fails if the process has exited
			process, err := unix.Open(t[pid].directory, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
			if err == nil {
				pidfd(process).sendSignal(signal)
				unix.Close(process)
			}
			return err
		})
	}
}
