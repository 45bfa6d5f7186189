package membership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	stepDuration   = 50 * time.Millisecond
	controllerName = "controller"
	serviceKey     = "service"
)

// testCluster connects the state machines through a simulated network, store and clocks.
type testCluster struct {
	t      *testing.T
	random *rand.Rand
	timing Timing
	now    time.Duration

	// deliveries holds the messages in flight by arrival time.
	deliveries   map[time.Duration][]func()
	blockedLinks map[[2]string]bool
	isLossy      bool

	revision  int64
	records   map[string]Record
	witnesses WitnessRecord
	// fencedIncarnations holds every incarnation that was ever fenced.
	fencedIncarnations map[int64]bool

	leaders        []*testLeader
	hosts, routers []*testProcess
}

// testClock has an arbitrary origin and a rate near 1.
type testClock struct {
	origin time.Time
	rate   float64
}

type testLeader struct {
	testClock
	detector *Detector
	// isStale freezes the leader's view of the store.
	isStale bool
}

type testProcess struct {
	testClock
	Identity
	lease               *Lease
	witness             *Witness
	isPaused, hasExited bool
	nextRenewal         time.Duration
	// hasInstances and requests describe a host.
	hasInstances bool
	requests     []*testRequest
}

// testRequest is a request that is open in an instance.
type testRequest struct {
	router *testProcess
	// abandonedAt is when the router lost the request, or zero.
	abandonedAt time.Duration
}

func newTestCluster(t *testing.T, seed uint64, hostCount, routerCount int) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), timing: DefaultTiming(),
		deliveries: map[time.Duration][]func(){}, blockedLinks: map[[2]string]bool{},
		records: map[string]Record{}, fencedIncarnations: map[int64]bool{},
	}
	c.startLeader()
	for index := range hostCount {
		c.startProcess(buildIdentity(RoleHost, fmt.Sprint("host-", index)))
	}
	for index := range routerCount {
		c.startProcess(buildIdentity(RoleRouter, fmt.Sprint("router-", index)))
	}
	c.runFor(5 * time.Second)
	return c
}

func buildIdentity(role Role, name string) Identity {
	return Identity{Name: name, Role: role, Machine: name, DiskID: name, SourceIP: name, ClusterAddress: name + ":1"}
}

// newClock uses only the two extreme rates, which differ by 10%.
func (c *testCluster) newClock() testClock {
	return testClock{origin: time.Unix(c.random.Int64N(1e6), 0), rate: []float64{0.95, 1.055}[c.random.IntN(2)]}
}

func (c *testCluster) readClock(clock testClock) time.Time {
	return clock.origin.Add(time.Duration(float64(c.now) * clock.rate))
}

func (c *testCluster) startLeader() {
	c.leaders = append(c.leaders, &testLeader{testClock: c.newClock(), detector: NewDetector(c.timing)})
}

func (c *testCluster) stopControllers() { c.leaders = nil }

func (c *testCluster) startProcess(identity Identity) *testProcess {
	identity.ProcessID = c.random.Uint64()
	process := &testProcess{testClock: c.newClock(), Identity: identity, lease: NewLease(c.timing, identity)}
	if identity.Role == RoleHost {
		c.hosts = append(c.hosts, process)
	} else {
		process.witness = NewWitness(c.timing, identity.ProcessID, c.readClock(process.testClock))
		c.routers = append(c.routers, process)
	}
	return process
}

func (c *testCluster) killProcess(process *testProcess) {
	process.hasExited, process.hasInstances, process.requests = true, false, nil
}

func (c *testCluster) restartProcess(process *testProcess) *testProcess {
	c.killProcess(process)
	return c.startProcess(process.Identity)
}

func (c *testCluster) blockLinks(name string, peerNames ...string) {
	for _, peerName := range peerNames {
		c.blockedLinks[[2]string{name, peerName}], c.blockedLinks[[2]string{peerName, name}] = true, true
	}
}

func (c *testCluster) sendMessage(from, to string, deliver func()) {
	if c.blockedLinks[[2]string{from, to}] || (c.isLossy && c.random.IntN(10) == 0) {
		return
	}
	delay := stepDuration
	if c.isLossy && c.random.IntN(10) == 0 {
		delay *= time.Duration(1 + c.random.IntN(1<<c.random.IntN(10)))
		c.sendMessage(from, to, deliver)
	}
	c.deliveries[c.now+delay] = append(c.deliveries[c.now+delay], deliver)
}

// sendToProcess holds the message back while the process is paused.
func (c *testCluster) sendToProcess(from string, process *testProcess, deliver func()) {
	var attempt func()
	attempt = func() {
		if process.isPaused && !process.hasExited {
			c.deliveries[c.now+time.Second] = append(c.deliveries[c.now+time.Second], attempt)
		} else if !process.hasExited {
			deliver()
		}
	}
	c.sendMessage(from, process.Name, attempt)
}

func (c *testCluster) findRouter(endpoint Endpoint) *testProcess {
	index := slices.IndexFunc(c.routers, func(router *testProcess) bool { return !router.hasExited && router.getEndpoint() == endpoint })
	if index < 0 {
		return nil
	}
	return c.routers[index]
}

func (c *testCluster) writeRecord(record Record) {
	if c.records[record.Name].Revision == record.Revision {
		c.revision++
		c.records[record.Name] = record.AssignRevision(c.revision)
		if record.State.IsFenced() {
			c.fencedIncarnations[record.Incarnation] = true
		}
	}
}

func (c *testCluster) sendRenewal(process *testProcess) {
	request, sentAt := process.lease.BuildRenewRequest(), c.readClock(process.testClock)
	c.sendMessage(process.Name, controllerName, func() {
		for _, leader := range c.leaders {
			if !leader.isStale {
				leader.detector.ObserveHeartbeat(request.BuildHeartbeat(), c.readClock(leader.testClock))
			}
		}
		for len(c.leaders) > 0 {
			reply, write := DecideRenewal(request, c.records[request.Name], c.witnesses.Current)
			if write == nil {
				c.sendToProcess(controllerName, process, func() { process.lease.ApplyRenewal(reply, sentAt) })
				return
			}
			c.writeRecord(*write)
		}
	})
	if !process.lease.NeedsWitnesses(sentAt) {
		return
	}
	witnessRequest := process.lease.BuildWitnessRequest()
	for _, endpoint := range process.lease.ListWitnesses() {
		if router := c.findRouter(endpoint); router != nil {
			c.sendToProcess(process.Name, router, func() {
				reply := router.witness.RenewLease(witnessRequest, c.readClock(router.testClock))
				c.sendToProcess(router.Name, process, func() { process.lease.ApplyWitnessRenewal(endpoint, reply, sentAt, c.readClock(process.testClock)) })
			})
		}
	}
}

func (c *testCluster) tickLeader(leader *testLeader) {
	now := c.readClock(leader.testClock)
	if !leader.isStale {
		for _, record := range c.records {
			leader.detector.ObserveNode(record, now)
		}
		leader.detector.ObserveWitnesses(c.witnesses)
	}
	actions := leader.detector.Tick(now)
	for _, record := range actions.Writes {
		c.sendMessage(controllerName, "store", func() { c.writeRecord(record) })
	}
	if record := actions.WitnessWrite; record != nil {
		c.sendMessage(controllerName, "store", func() {
			if record.Revision == c.witnesses.Revision {
				c.revision++
				c.witnesses = WitnessRecord{Revision: c.revision, Current: record.Current, Retired: record.Retired}
			}
		})
	}
	for _, inspection := range actions.Inspections {
		if router := c.findRouter(inspection.Router); router != nil {
			c.sendToProcess(controllerName, router, func() {
				reply := router.witness.Inspect(inspection.Request, c.countRequests(router), c.readClock(router.testClock))
				c.sendMessage(router.Name, controllerName, func() { leader.detector.ApplyInspection(inspection, reply, c.readClock(leader.testClock)) })
			})
		}
	}
}

func (c *testCluster) countRequests(router *testProcess) map[string]map[string]uint32 {
	counts := map[string]map[string]uint32{}
	for _, host := range c.hosts {
		for _, request := range host.requests {
			if request.router == router && request.abandonedAt == 0 {
				counts[host.Name] = map[string]uint32{serviceKey: counts[host.Name][serviceKey] + 1}
			}
		}
	}
	return counts
}

func (c *testCluster) abandonRequests(host *testProcess) {
	for _, request := range host.requests {
		if request.abandonedAt == 0 {
			request.abandonedAt = c.now
			request.router.witness.RecordLostRequest(host.Name, serviceKey, c.readClock(request.router.testClock))
		}
	}
}

func (c *testCluster) mayAdmit(host *testProcess) bool {
	return !host.hasExited && c.readClock(host.testClock).Before(host.lease.Status().AdmissionDeadline)
}

// updateInstances models the kernel's survival timer and the host's session timeout.
func (c *testCluster) updateInstances(host *testProcess) {
	host.hasInstances = host.hasInstances || c.mayAdmit(host)
	if !c.readClock(host.testClock).Before(host.lease.Status().SurvivalDeadline) {
		host.hasInstances, host.requests = false, nil
	}
	host.requests = slices.DeleteFunc(host.requests, func(request *testRequest) bool {
		if request.router.hasExited && request.abandonedAt == 0 {
			request.abandonedAt = c.now
		}
		return !host.isPaused && request.abandonedAt != 0 && c.now-request.abandonedAt >= 8*time.Second
	})
}

func (c *testCluster) checkInvariants(host *testProcess) {
	record := c.records[host.Name]
	var violation string
	switch {
	case c.mayAdmit(host) && (c.fencedIncarnations[host.lease.Status().Incarnation] || record.State.IsFenced()):
		violation = "may admit although it is fenced"
	case record.State >= Dead && record.DiskID == host.DiskID && host.hasInstances:
		violation = "has instances although it is dead"
	case record.OpenRequestsKnown && len(host.requests) > int(record.OpenRequests[serviceKey]):
		violation = "has more open requests than the routers reported"
	case len(host.requests) > 0 && record.DiskID != host.DiskID:
		violation = "has open requests although another disk has its name"
	default:
		return
	}
	c.t.Fatalf("at %s, %s %s: record %+v", c.now, host.Name, violation, record)
}

func (c *testCluster) runStep() {
	c.now += stepDuration
	for _, host := range c.hosts {
		c.updateInstances(host)
	}
	for _, deliver := range c.deliveries[c.now] {
		deliver()
	}
	delete(c.deliveries, c.now)
	for _, processes := range [][]*testProcess{c.hosts, c.routers} {
		for _, process := range processes {
			if !process.hasExited && !process.isPaused && c.now >= process.nextRenewal {
				process.nextRenewal = c.now + c.timing.RenewInterval
				c.sendRenewal(process)
			}
		}
	}
	if c.now%(c.timing.InspectInterval/2) == 0 {
		for _, leader := range c.leaders {
			c.tickLeader(leader)
		}
	}
	for _, host := range c.hosts {
		if !host.hasExited {
			c.checkInvariants(host)
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.runStep()
	}
}

// runUntil fails the test unless condition becomes true within timeout.
func (c *testCluster) runUntil(timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for end := c.now + timeout; !condition(); c.runStep() {
		if c.now >= end {
			c.t.Fatalf("condition is false after %s: records %+v, witnesses %+v", timeout, c.records, c.witnesses)
		}
	}
}

func (c *testCluster) waitForState(process *testProcess, state State, timeout time.Duration) {
	c.t.Helper()
	c.runUntil(timeout, func() bool { return c.records[process.Name].State == state })
}

// requireAdmission fails the test unless hosts may admit throughout duration.
func (c *testCluster) requireAdmission(duration time.Duration, hosts ...*testProcess) {
	c.t.Helper()
	for end := c.now + duration; c.now < end; c.runStep() {
		for _, host := range hosts {
			if !c.mayAdmit(host) {
				c.t.Fatalf("at %s, %s may not admit: record %+v", c.now, host.Name, c.records[host.Name])
			}
		}
	}
}
