package fault

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"cirrus.example/cirrus/test/fault/testbed"
)

const (
	maxConcurrentFaults = 3
	crashLoopLength     = 12
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of the random fault schedules")
	seedCount = flag.Uint64("seeds", 3, "number of random fault schedules")
)

func TestRandomFaults(t *testing.T) {
	runRandomSchedules(t, selectSize(4, 15), (*randomSchedule).runRound)
}

func TestRandomCrashesDuringRecovery(t *testing.T) {
	runRandomSchedules(t, selectSize(1, 4), (*randomSchedule).runCrashLoop)
}

// A seed repeats the faults and the load, but not the timing of the processes.
func runRandomSchedules(t *testing.T, roundCount int, runRound func(*randomSchedule)) {
	testbed.SkipWithoutClusterCPUs(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			description := loadSpreadWorkload(t)
			description.Seed = seed
			schedule := &randomSchedule{
				cluster:      startCluster(t, testbed.Options{HostCount: 5, Workload: description, LosesUnsyncedWrites: true, IsLong: true}),
				random:       rand.New(rand.NewPCG(seed, 0)),
				hasSavedDisk: map[*testbed.Machine]bool{},
			}
			schedule.storage = storageSchedule{cluster: schedule.cluster, seed: seed}
			for range roundCount {
				runRound(schedule)
			}
			schedule.cluster.RequirePromises()
		})
	}
}

type randomSchedule struct {
	cluster      *testbed.Cluster
	random       *rand.Rand
	hasSavedDisk map[*testbed.Machine]bool
	// hasLostDisk means that killAndChangeDisk has run in this round.
	hasLostDisk bool
	// storage does not draw from random, so it leaves the other faults of a seed unchanged.
	storage storageSchedule
}

func (s *randomSchedule) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(limit))))
}

func shuffleCopy[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// runRound overlaps faults for less than the survival timeout, because together
// they may cut every host off from both quorums. A lone fault can last longer.
func (s *randomSchedule) runRound() {
	machines := shuffleCopy(s.random, s.cluster.Machines)[:1+s.random.IntN(maxConcurrentFaults)]
	var faults []*testbed.Fault
	s.hasLostDisk = false
	for index, machine := range machines {
		injectors := []injector{(*testbed.Cluster).Kill, (*testbed.Cluster).Pause, (*testbed.Cluster).PowerOff, (*testbed.Cluster).Isolate, dropInput, dropOutput}
		if index == 0 { // Two lost controller disks are a lost majority.
			injectors = append(injectors, s.killAndChangeDisk, s.killAndChangeDisk)
		}
		if len(machines) > 1 {
			injectors = append(injectors, s.splitNetwork, s.splitNetwork)
		}
		faults = append(faults, injectors[s.random.IntN(len(injectors))](s.cluster, machine))
		s.sleepUpTo(time.Second)
	}
	if len(faults) == 1 && s.random.IntN(4) == 0 {
		s.sleepUpTo(survivalPeriod)
	}
	var repairStorage func()
	if s.storage.canOverlap(machines, s.hasLostDisk) {
		repairStorage = s.storage.injectFault()
	}
	s.sleepUpTo(fencingPeriod)
	for _, fault := range shuffleCopy(s.random, faults) {
		s.sleepUpTo(time.Second)
		fault.Repair()
	}
	if repairStorage == nil {
		s.cluster.WaitForRecovery()
		repairStorage = s.storage.injectFault()
		time.Sleep(loadPeriod)
	}
	repairStorage()
	s.cluster.WaitForRecovery()
	s.sleepUpTo(loadPeriod)
}

// runCrashLoop crashes machines again before they have recovered, while a controller with an empty disk tries to rejoin.
func (s *randomSchedule) runCrashLoop() {
	controller := shuffleCopy(s.random, s.cluster.Controllers)[0]
	crash := s.cluster.Kill(controller)
	controller.EraseDisk()
	crash.Repair()
	for range crashLoopLength {
		s.sleepUpTo(2 * time.Second)
		inject := []injector{(*testbed.Cluster).Kill, (*testbed.Cluster).PowerOff}[s.random.IntN(2)]
		inject(s.cluster, shuffleCopy(s.random, s.cluster.Machines)[s.random.IntN(len(s.cluster.Machines)):]...).Repair()
	}
	s.cluster.WaitForRecovery()
	s.storage.cutPowerDuringRepair()
	corruption := s.storage.corruptImagesOfRunningHost()
	time.Sleep(fencingPeriod)
	corruption.Repair()
}

func (s *randomSchedule) killAndChangeDisk(cluster *testbed.Cluster, machines ...*testbed.Machine) *testbed.Fault {
	fault, machine := cluster.Kill(machines...), machines[0]
	s.hasLostDisk = true
	switch {
	case s.hasSavedDisk[machine]:
		machine.RestoreDisk()
	case s.random.IntN(2) == 0:
		machine.EraseDisk()
	default:
		machine.SaveDisk()
		s.hasSavedDisk[machine] = true
	}
	return fault
}

// splitNetwork partitions two random sets of machines. Any others reach both.
func (s *randomSchedule) splitNetwork(cluster *testbed.Cluster, _ ...*testbed.Machine) *testbed.Fault {
	machines := shuffleCopy(s.random, cluster.Machines)[s.random.IntN(3):]
	boundary := 1 + s.random.IntN(len(machines)-1)
	if s.random.IntN(2) == 0 {
		return cluster.PartitionOneWay(machines[:boundary], machines[boundary:])
	}
	return cluster.Partition(machines[:boundary], machines[boundary:])
}
