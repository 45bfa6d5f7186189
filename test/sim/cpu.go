package sim

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// instanceCoreLimit is the default CPU quota of an instance.
const instanceCoreLimit = 2

// cpuScheduler models a kernel that shares its cores among cgroups by weighted max-min fairness.
// Work is in nanoseconds on a core of speed 1.
type cpuScheduler struct {
	// otherWeight is that of always runnable cgroups outside the simulation.
	otherWeight      float64
	events           *scheduler
	coreCount, speed float64
	runnableGroups   []*cpuGroup
	updatedAt        time.Duration
	// planNumber identifies the scheduled completion. Every change of the jobs voids it.
	planNumber int
}

// cpuGroup is the cgroup of an instance. Its jobs share its cores equally, or run in order if isSingleThreaded.
type cpuGroup struct {
	weight           float64
	isSingleThreaded bool
	// jobs is ordered by endProgress. progress is the work that a job would have done if it had always run.
	jobs            []cpuJob
	progress, cores float64
	// runTime and waitTime are cumulative, as in limiter.Sample.
	runTime, waitTime time.Duration
}

type cpuJob struct {
	endProgress      float64
	handleCompletion func()
}

func (s *cpuScheduler) runJob(group *cpuGroup, work time.Duration, handleCompletion func()) {
	if work == 0 {
		handleCompletion()
		return
	}
	s.updateProgress()
	job := cpuJob{group.progress + float64(work), handleCompletion}
	if len(group.jobs) == 0 {
		s.runnableGroups = append(s.runnableGroups, group)
	} else if group.isSingleThreaded {
		job.endProgress = group.jobs[len(group.jobs)-1].endProgress + float64(work)
	}
	index, _ := slices.BinarySearchFunc(group.jobs, job, func(a, b cpuJob) int { return cmp.Compare(a.endProgress, b.endProgress) })
	group.jobs = slices.Insert(group.jobs, index, job)
	s.scheduleCompletion()
}

func (s *cpuScheduler) setWeight(group *cpuGroup, weight float64) {
	s.updateProgress()
	if group.weight != weight {
		group.weight = weight
		s.scheduleCompletion()
	}
}

func (s *cpuScheduler) killJobs(group *cpuGroup) {
	if len(group.jobs) > 0 {
		s.updateProgress()
		group.jobs = nil
		s.scheduleCompletion()
	}
}

func (g *cpuGroup) countRunnableThreads() float64 {
	if g.isSingleThreaded {
		return 1
	}
	return float64(len(g.jobs))
}

func (g *cpuGroup) computeDemand() float64 { return min(instanceCoreLimit, g.countRunnableThreads()) }

func (s *cpuScheduler) computeJobSpeed(group *cpuGroup) float64 {
	return s.speed * group.cores / group.countRunnableThreads()
}

func (s *cpuScheduler) updateProgress() {
	elapsed := float64(s.events.now - s.updatedAt)
	s.updatedAt = s.events.now
	for _, group := range s.runnableGroups {
		group.progress += s.computeJobSpeed(group) * elapsed
		group.runTime += time.Duration(group.cores * elapsed)
		group.waitTime += time.Duration(max(0, 1-group.cores) * elapsed)
	}
}

// allocateCores serves the groups with the least demand per weight first, so that the others share what those leave.
func (s *cpuScheduler) allocateCores() {
	s.runnableGroups = slices.DeleteFunc(s.runnableGroups, func(group *cpuGroup) bool { return len(group.jobs) == 0 })
	slices.SortStableFunc(s.runnableGroups, func(a, b *cpuGroup) int {
		return cmp.Compare(a.computeDemand()/a.weight, b.computeDemand()/b.weight)
	})
	freeCores, totalWeight := s.coreCount, s.otherWeight
	for _, group := range s.runnableGroups {
		totalWeight += group.weight
	}
	for _, group := range s.runnableGroups {
		group.cores = min(group.computeDemand(), freeCores*group.weight/totalWeight)
		freeCores -= group.cores
		totalWeight -= group.weight
	}
}

func (s *cpuScheduler) scheduleCompletion() {
	s.planNumber++
	s.allocateCores()
	if len(s.runnableGroups) == 0 {
		return
	}
	computeDelay := func(group *cpuGroup) float64 {
		return max(0, group.jobs[0].endProgress-group.progress) / s.computeJobSpeed(group)
	}
	next := slices.MinFunc(s.runnableGroups, func(a, b *cpuGroup) int { return cmp.Compare(computeDelay(a), computeDelay(b)) })
	planNumber := s.planNumber
	s.events.schedule(time.Duration(math.Ceil(computeDelay(next))), func() {
		if s.planNumber != planNumber {
			return
		}
		s.updateProgress()
		completed := next.jobs[0]
		next.jobs = next.jobs[1:]
		s.scheduleCompletion()
		completed.handleCompletion()
	})
}
