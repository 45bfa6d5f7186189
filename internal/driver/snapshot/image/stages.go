package image

import "slices"

// MaxResumeStage bounds the stage of a process in a deep tree.
const MaxResumeStage = 15

// AssignResumeStages returns the stage in which each live process resumes, by
// pid. A parent resumes after its children, so that a supervisor sees their
// heartbeats before it sees the time asleep. The root process is in the last stage.
func (s *State) AssignResumeStages() map[int]int {
	stages, lastStage := map[int]int{}, 0
	for index := range slices.Backward(s.Processes) {
		if process := &s.Processes[index]; !process.Zombie && process.ParentPID != InitPID {
			stage := min(stages[process.PID]+1, MaxResumeStage)
			stages[process.ParentPID], lastStage = max(stages[process.ParentPID], stage), max(lastStage, stage)
		}
	}
	stages[RootPID] = lastStage
	return stages
}

// Stages describes the order in which the processes of an image resume.
type Stages struct {
	// Last is the stage of the root process.
	Last int
	// HeldCount stages must have resumed and become idle before the first request,
	// because their processes have timer threads.
	HeldCount int
}

// NeedHost reports whether the host must observe the app's threads after the restore.
func (s Stages) NeedHost() bool { return s.Last > 0 || s.HeldCount > 0 }

func (s *State) summarizeStages() Stages {
	stageByPID := s.AssignResumeStages()
	stages := Stages{Last: stageByPID[RootPID]}
	for index := range s.Processes {
		if process := &s.Processes[index]; process.HasTimerThread {
			stages.HeldCount = max(stages.HeldCount, stageByPID[process.PID]+1)
		}
	}
	return stages
}
