package fault

import (
	"math/rand/v2"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/fault/testbed"
)

// storageSchedule gives one machine flipped bits, then its old disk, then a clone, and
// continues with a machine of the next role. Three consecutive seeds cover all roles.
type storageSchedule struct {
	cluster    *testbed.Cluster
	seed       uint64
	faultCount uint64
}

const storageFaultsPerMachine = 3

func (s *storageSchedule) getMachine() *testbed.Machine {
	cycle := s.seed + s.faultCount/storageFaultsPerMachine
	roles := [][]*testbed.Machine{s.cluster.Controllers, s.cluster.Hosts, s.cluster.Routers}
	return shuffleCopy(rand.New(rand.NewPCG(s.seed, cycle)), roles[cycle%uint64(len(roles))])[0]
}

// canOverlap reports whether the next fault may begin during those of failedMachines, of which the first may have lost its disk.
func (s *storageSchedule) canOverlap(failedMachines []*testbed.Machine, hasLostDisk bool) bool {
	machine := s.getMachine()
	losesMajority := hasLostDisk && machine.Role == pki.RoleController && failedMachines[0].Role == pki.RoleController
	return !losesMajority && !slices.Contains(failedMachines, machine)
}

// injectFault returns the function that ends the next fault. A node with a damaged disk restarts at once.
func (s *storageSchedule) injectFault() (repair func()) {
	machine, step := s.getMachine(), s.faultCount%storageFaultsPerMachine
	s.faultCount++
	if step == storageFaultsPerMachine-1 {
		return s.cluster.Clone(machine).Repair
	}
	crash := s.cluster.Kill(machine)
	if step == 0 {
		machine.SaveDisk()
		machine.FlipBits(rand.New(rand.NewPCG(s.seed, s.faultCount)))
	} else {
		machine.RestoreDisk()
	}
	crash.Repair()
	return func() {}
}

// cutPowerDuringRepair corrupts every file of one node of each role, and cuts their power while they repair them.
func (s *storageSchedule) cutPowerDuringRepair() {
	s.faultCount++
	cluster, random := s.cluster, rand.New(rand.NewPCG(s.seed, s.faultCount))
	machines := []*testbed.Machine{shuffleCopy(random, cluster.Controllers)[0], shuffleCopy(random, cluster.Routers)[0], cluster.FindHome("busy-0")}
	crash := cluster.Kill(machines...)
	for _, machine := range machines {
		machine.FlipBits(rand.New(rand.NewPCG(random.Uint64(), 0))) // The number of files must not change the schedule.
	}
	crash.Repair()
	time.Sleep(time.Duration(random.Int64N(int64(loadPeriod))))
	cluster.PowerOff(machines...).Repair()
	cluster.WaitForRecovery()
}

func (s *storageSchedule) corruptImagesOfRunningHost() *testbed.Fault {
	return s.cluster.CorruptImages(s.cluster.FindHome("session-0"), rand.New(rand.NewPCG(s.seed, s.faultCount)))
}
