package gate

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	modelStep   = 500 * time.Microsecond
	stealPeriod = 400 * time.Millisecond
	kernelTick  = 4 * time.Millisecond
)

// cost is CPU time followed by a sleep.
type cost struct{ cpuTime, sleepTime time.Duration }

type modelJob struct {
	cost
	lease LeaseID // zero for the restore
}

// modelInstance is single-threaded, and continues with a request whose client has left.
type modelInstance struct {
	jobs                      []*modelJob
	runTime, waitTime         time.Duration
	runTimeAtLatestKernelTick time.Duration
	// loadTime is the time for which the restore still needs the whole disk. It precedes the jobs.
	loadTime time.Duration
}

type modelResult struct {
	startTime, duration time.Duration
}

// cpuModel runs a gate's instances on CPUs that they share equally. A rejection is final.
type cpuModel struct {
	*fixture
	restoreCost, requestCost cost
	// loadTime is the time that each restore needs on the disk, which the restores share equally.
	loadTime time.Duration
	// hasSpinningThread adds a thread that never sleeps, on a further CPU.
	hasSpinningThread bool
	// foreignThreadCount is the number of busy threads outside instances.
	foreignThreadCount int
	// project owns the services that wake.
	project string
	isBoot  bool
	// isRestoreCostInHook attributes restoreCost to the app's after-restore hook.
	isRestoreCostInHook bool
	clientTimeout       time.Duration
	// stolenTime is the part of each stealPeriod in which no instance runs and no counter advances.
	stolenTime time.Duration

	spinTime                  time.Duration
	random                    *rand.Rand
	running                   map[InstanceID]*modelInstance
	startTimes                map[LeaseID]time.Duration
	served, refused, timedOut []modelResult
	refusalCodes              []failure.Code
}

func newCPUModel(t *testing.T, cpuCount int, instanceConcurrency uint32) *cpuModel {
	m := &cpuModel{
		fixture: newFixture(t, 10_000, instanceConcurrency), restoreCost: cost{cpuTime: 5 * time.Millisecond}, clientTimeout: time.Minute,
		random: rand.New(rand.NewPCG(1, 2)), running: map[InstanceID]*modelInstance{}, startTimes: map[LeaseID]time.Duration{},
	}
	m.config = NewDefaultConfig()
	m.config.ScaleToMachine(cpuCount)
	return m
}

// sendPoisson sends requests for duration, each to a dormant service if isEachAWake.
func (m *cpuModel) sendPoisson(rate float64, duration time.Duration, isEachAWake bool) {
	for end, next := m.now+duration, m.now; m.now < end; m.runStep() {
		for ; next <= m.now; next += time.Duration(m.random.ExpFloat64() / rate * float64(time.Second)) {
			m.sendRequest(isEachAWake)
		}
	}
}

func (m *cpuModel) sendRequest(isWake bool) {
	if isWake {
		m.addService(naming.JoinKey(m.project, "dormant"), 100, 100)
	}
	decision := m.acquireOne()
	m.startTimes[decision.Lease] = m.now
	m.applyDecision(decision)
}

func (m *cpuModel) runUntilAllEnded() {
	for len(m.startTimes) > 0 {
		m.runStep()
	}
}

func (m *cpuModel) applyDecision(decision Decision) {
	switch decision.Status {
	case Leased:
		running := m.running[decision.Instance]
		running.jobs = append(running.jobs, &modelJob{m.requestCost, decision.Lease})
	case Rejected:
		m.refusalCodes = append(m.refusalCodes, decision.Code)
		m.endRequest(decision.Lease, Aborted, &m.refused)
	case Pending:
	}
}

func (m *cpuModel) endRequest(lease LeaseID, outcome Outcome, results *[]modelResult) {
	if startTime, isOpen := m.startTimes[lease]; isOpen {
		delete(m.startTimes, lease)
		*results = append(*results, modelResult{startTime, m.now - startTime})
		m.Release(lease, outcome, m.now)
	}
}

func (m *cpuModel) runStep() {
	m.advanceClock(modelStep)
	if m.hasSpinningThread {
		m.spinTime += modelStep
	}
	output := *m.output
	*m.output = Output{}
	for _, decision := range output.Decisions {
		m.applyDecision(decision)
	}
	for _, action := range output.Restores {
		m.running[action.Instance] = &modelInstance{jobs: []*modelJob{{cost: m.restoreCost}}, loadTime: m.loadTime}
		if m.isBoot {
			m.ReportBoot(action.Instance, time.Minute)
		}
	}
	for _, request := range output.Samples {
		sampled := m.running[request.Instance]
		sample := limiter.Sample{Time: m.now, RunTime: sampled.runTimeAtLatestKernelTick + m.spinTime, WaitTime: sampled.waitTime, CoreLimit: 1, IsLoading: sampled.loadTime > 0}
		sample.IsAppRunning = m.isRestoreCostInHook
		m.AddCPUSample(request.Instance, sample, m.now)
	}
	if m.now%stealPeriod >= m.stolenTime {
		m.runInstances()
	}
	if m.now%(10*time.Millisecond) == 0 {
		for _, lease := range slices.Sorted(maps.Keys(m.startTimes)) {
			if m.now >= m.startTimes[lease]+m.clientTimeout {
				m.endRequest(lease, Aborted, &m.timedOut)
			}
		}
	}
}

func needsCPU(job *modelJob) bool { return job.cpuTime > 0 }

func (m *cpuModel) runInstances() {
	var activeIDs []InstanceID
	var loading []*modelInstance
	runnableCount := m.foreignThreadCount
	for id, running := range m.running {
		if running.loadTime > 0 {
			loading = append(loading, running)
			continue
		}
		if len(running.jobs) > 0 {
			activeIDs = append(activeIDs, id)
		}
		if slices.ContainsFunc(running.jobs, needsCPU) {
			runnableCount++
		}
	}
	for _, running := range loading {
		running.loadTime -= modelStep / time.Duration(len(loading))
	}
	slices.Sort(activeIDs)
	share := min(modelStep, modelStep*time.Duration(m.config.CPUCount)/time.Duration(max(1, runnableCount)))
	for _, id := range activeIDs {
		running := m.running[id]
		if index := slices.IndexFunc(running.jobs, needsCPU); index >= 0 {
			running.jobs[index].cpuTime -= share
			running.runTime, running.waitTime = running.runTime+share, running.waitTime+modelStep-share
		}
		if m.now%kernelTick == 0 || !slices.ContainsFunc(running.jobs, needsCPU) {
			running.runTimeAtLatestKernelTick = running.runTime
		}
		running.jobs = slices.DeleteFunc(running.jobs, func(job *modelJob) bool { return m.advanceSleep(id, job) })
	}
}

func (m *cpuModel) advanceSleep(id InstanceID, job *modelJob) (hasEnded bool) {
	switch {
	case needsCPU(job):
		return false
	case job.sleepTime > 0:
		job.sleepTime -= modelStep
		return false
	case job.lease == 0:
		m.FinishRestore(id, failure.None, m.now)
	default:
		m.endRequest(job.lease, Completed, &m.served)
	}
	return true
}

// computeGoodput returns the rate of responses from start until end.
func (m *cpuModel) computeGoodput(start, end time.Duration) float64 {
	count := 0
	for _, result := range m.served {
		if endTime := result.startTime + result.duration; endTime >= start && endTime < end {
			count++
		}
	}
	return float64(count) / (end - start).Seconds()
}

func computeQuantile(results []modelResult, quantile float64) time.Duration {
	var durations []time.Duration
	for _, result := range results {
		durations = append(durations, result.duration)
	}
	slices.Sort(durations)
	return durations[int(math.Ceil(quantile*float64(len(durations))))-1]
}
