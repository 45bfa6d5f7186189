//go:build linux

package sandbox

import (
	"cmp"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

// processPauser pauses processes during a shutdown, so that their signals are visible as pending. Only one goroutine may use it.
type processPauser struct {
	tree       processTree // at the start of the shutdown
	hostPIDs   map[int]int // see mapHostPIDs
	pauseGuard func() (resume func())
	resumers   map[int]func()
}

// sortByDepth returns the pids of processes, with parents before their children.
func (p *processPauser) sortByDepth(processes processTree) []int {
	return slices.SortedFunc(maps.Keys(processes), func(a, b int) int {
		return cmp.Compare(len(p.tree.listAncestors(a)), len(p.tree.listAncestors(b)))
	})
}

// pauseProcesses leaves a process running if it cannot be paused. That process may then get a second signal.
func (p *processPauser) pauseProcesses(processes processTree) {
	for _, pid := range p.sortByDepth(processes) {
		_ = retryWhileExhausted(func() error {
			if p.hostPIDs[pid] == 0 || processes[pid].hasExited() { // After an exit, the host's pid may name another process.
				return nil
			}
			resume, err := tracee.PauseProcess(p.hostPIDs[pid], p.pauseGuard)
			if err == nil {
				p.resumers[pid] = resume
			}
			return err
		})
	}
}

// resumeProcess does nothing unless pid is paused.
func (p *processPauser) resumeProcess(pid int) {
	if resume, isPaused := p.resumers[pid]; isPaused {
		delete(p.resumers, pid)
		resume()
	}
}
