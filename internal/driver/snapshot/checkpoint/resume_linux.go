package checkpoint

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
)

// minStagedPause is the pause from which an app resumes in stages. A shorter one
// is like a period of CPU throttling, which every supervisor has to tolerate.
const minStagedPause = 100 * time.Millisecond

// resumeTree lets the app run. With LeavesRunning, as in a restore, a parent resumes when its
// children are idle, so that a supervisor does not take the pause for their hang.
// An aborted suspension resumes all processes at once, because a request may be waiting.
func (s *saver) resumeTree() {
	var tree image.State
	if s.LeavesRunning && !s.stopTime.IsZero() && time.Since(s.stopTime) >= minStagedPause {
		for _, p := range s.processes {
			tree.Processes = append(tree.Processes, image.Process{PID: p.PID, ParentPID: p.ParentPID, Zombie: p.Zombie})
		}
	}
	stageByPID := tree.AssignResumeStages()
	lastStage := stageByPID[image.RootPID]
	var resumedPIDs []int
	for stage := range lastStage + 1 {
		if stage > 0 {
			restore.WaitUntilIdle(resumedPIDs, s.IsGuardBusy)
			if s.BeforeParentsRun != nil {
				s.BeforeParentsRun()
			}
		}
		for _, p := range slices.Backward(s.processes) {
			if stageByPID[p.PID] != stage {
				continue
			}
			if stage < lastStage {
				p.shortenTimeouts(time.Since(s.stopTime))
			}
			p.resumeThreads()
			resumedPIDs = append(resumedPIDs, p.hostPID)
		}
	}
}

// resumeThreads reverts prepareInjection and detaches from p.
func (p *process) resumeThreads() {
	if p.hasOutputPage {
		_, _ = p.threads[0].Syscall(p.syscallAddress, unix.SYS_MUNMAP, outputAddress, image.PageSize) // fails if it was killed
	}
	for _, thread := range slices.Backward(p.threads) {
		thread.Detach()
	}
	p.threads = nil
}
