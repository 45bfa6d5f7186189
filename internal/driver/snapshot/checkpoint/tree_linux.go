package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

// process is a member of the stopped tree.
type process struct {
	image.Process
	hostPID int
	threads []*tracee.Thread // the leader is first
	status  *procfs.Fields

	memory         *procfs.Memory
	syscallAddress uint64
	hasOutputPage  bool
	writeSetSize   uint64
	imageFile      procfs.FileID // from which the process, or its ancestor, was restored; otherwise zero

	// rewoundTimerIDs has the periodic timers whose saved deadlines stand for their pending signals.
	rewoundTimerIDs map[int]bool

	acceptingThreadCount int // threads that wait for a connection on the app's port
	timerThreadCount     int // see countWaitingThreads
}

func (p *process) getName() string { return strings.Join(p.status.GetAll("Name"), "") }

// wrapError prefixes a non-nil err with the process's pid and name.
func (p *process) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("process %d %q: %w", p.PID, p.getName(), err)
}

// stopTree stops every descendant of init. Running processes fork, exit and get
// new parents during a traversal, so it repeats until two agree.
func (s *saver) stopTree() error {
	if s.PauseGuard != nil {
		defer s.PauseGuard()()
	}
	known := map[int]*process{}
	var previous []int
	for {
		order, err := s.stopDescendants(known)
		if err != nil {
			return err
		}
		if len(order) == 0 {
			return errors.New("the app has exited")
		}
		if slices.Equal(order, previous) {
			break
		}
		previous = order
	}
	s.stopTime = time.Now()
	ordered := make([]*process, len(previous))
	for index, hostPID := range previous {
		ordered[index] = known[hostPID]
		if err := ordered[index].readIdentity(known); err != nil {
			return err
		}
	}
	// The processes that this drops have been reaped by their parents.
	s.processes = ordered
	if ordered[0].Zombie || ordered[0].PID != image.RootPID {
		return errors.New("the app has exited")
	}
	return nil
}

// stopDescendants returns the host pids of the tree in breadth-first order. A
// parent in vfork stops only after its child executes, so parents come first.
func (s *saver) stopDescendants(known map[int]*process) ([]int, error) {
	order, err := procfs.ListChildren(s.InitPID)
	if err != nil {
		return nil, err
	}
	for index := 0; index < len(order); index++ {
		hostPID := order[index]
		if known[hostPID] == nil {
			known[hostPID] = &process{hostPID: hostPID}
			s.processes = append(s.processes, known[hostPID])
		}
		if member := known[hostPID]; len(member.threads) == 0 {
			if err := member.stopThreads(); err != nil {
				return nil, err
			}
		}
		children, err := procfs.ListChildren(hostPID)
		if err != nil && !procfs.IsGone(err) {
			return nil, err
		}
		order = append(order, children...)
	}
	return order, nil
}

func (p *process) stopThreads() (err error) {
	p.threads, err = tracee.StopProcess(p.hostPID, nil)
	if !procfs.IsGone(err) {
		return err
	}
	// The process exited while it was being stopped. Release it to its parent.
	p.killThreads()
	return nil
}

func (p *process) readIdentity(known map[int]*process) (err error) {
	const userTimeField, exitCodeField, tickNanoseconds = 14, 52, 10_000_000
	if p.status, err = procfs.ReadFields(p.hostPID, "status"); err != nil {
		return err
	}
	p.PID, p.GroupID, p.SessionID = p.status.GetInt("NSpid"), p.status.GetInt("NSpgid"), p.status.GetInt("NSsid")
	p.ParentPID = image.InitPID
	if parent := known[p.status.GetInt("PPid")]; parent != nil {
		p.ParentPID = parent.PID
	}
	if p.Zombie = len(p.threads) == 0; p.Zombie {
		stat, err := procfs.ReadStat(p.hostPID)
		if err != nil {
			return err
		}
		p.WaitStatus = int(stat.Numbers[exitCodeField])
		readTime := func(field int) int64 { return int64(stat.Numbers[field]) * tickNanoseconds }
		p.CPUTime = image.CPUTime{User: readTime(userTimeField), System: readTime(userTimeField + 1)}
		p.ChildrenCPUTime = image.CPUTime{User: readTime(userTimeField + 2), System: readTime(userTimeField + 3)}
	} else if p.threads[0].ID != p.hostPID {
		return p.wrapError(newUnsupportedError("a process whose main thread has exited"))
	}
	return p.status.Err()
}

func (p *process) killThreads() {
	if len(p.threads) > 0 {
		_ = unix.Kill(p.hostPID, unix.SIGKILL) // a traced thread keeps the pid from being reused
	}
	for _, thread := range slices.Backward(p.threads) {
		thread.Reap()
	}
	p.threads = nil
}

func (s *saver) killTree() {
	for _, process := range slices.Backward(s.processes) {
		process.killThreads()
	}
}
