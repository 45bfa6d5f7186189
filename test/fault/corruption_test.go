package fault

import (
	"math/rand/v2"
	"testing"

	"cirrus.example/cirrus/test/fault/testbed"
)

func TestRandomBitFlips(t *testing.T) {
	t.Parallel()
	schedule := &randomSchedule{cluster: startCluster(t, testbed.Options{LosesUnsyncedWrites: true}), random: rand.New(rand.NewPCG(*firstSeed, 0))}
	for range selectSize(1, 10) {
		schedule.runCorruptionRound()
	}
	schedule.cluster.RequirePromises()
}

// runCorruptionRound corrupts every file of one node of each role, and cuts their power during the repair.
func (s *randomSchedule) runCorruptionRound() {
	cluster := s.cluster
	machines := []*testbed.Machine{shuffleCopy(s.random, cluster.Controllers)[0], shuffleCopy(s.random, cluster.Routers)[0], cluster.FindHome("busy-0")}
	crash := cluster.Kill(machines...)
	for _, machine := range machines {
		machine.FlipBits(rand.New(rand.NewPCG(s.random.Uint64(), 0))) // The number of files must not change the schedule.
	}
	crash.Repair()
	s.sleepUpTo(loadPeriod)
	repairFaults(cluster, cluster.PowerOff(machines...))
}
