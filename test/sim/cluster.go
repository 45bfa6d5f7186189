// Package sim is a deterministic simulator of a cluster. It runs the production
// state machines (host core, router policy, membership and placement) inside models of
// the store, the network, CPUs and apps, and checks the promises after every event.
// A seed determines the whole run.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/membership"
)

// options describes the cluster of one run.
type options struct {
	seed                                    uint64
	hostCount, routerCount, controllerCount int
	shardCount                              uint32
	escrow                                  escrow.Config
	// coreCount is the number of each host's CPUs. Zero keeps the gate's defaults, for apps that use no CPU.
	coreCount int
	// nodesPerMachine groups consecutive nodes under one machine name. They still fail independently.
	nodesPerMachine int
	// hasSuspension makes hosts suspend idle instances instead of stopping them.
	hasSuspension bool
	// trace, unless nil, receives a line for each notable event.
	trace io.Writer
}

// cluster is the state of one run. Nothing in it is shared between runs.
type cluster struct {
	options
	scheduler
	random *rand.Rand
	timing membership.Timing

	network networkConditions
	// lastArrivalAt is when the last straggler arrives.
	lastArrivalAt time.Duration
	machines      []*machine
	store         *store
	controllers   []*controller
	routers       []*router
	// hosts has one entry per machine. A replaced machine and its successor share a name.
	hosts []*host

	// repairs undo the faults that were injected, at the latest at faultsEndAt.
	repairs     []func()
	faultsEndAt time.Duration

	// interceptMessage, unless nil, sees each escrow message. It returns true to withhold it, and may call deliver at any later time.
	interceptMessage func(envelope escrow.Envelope, deliver func()) bool

	// isFaultFree enables the checks that hold only without faults.
	isFaultFree bool
	services    []*serviceHistory
	requests    []*request
	statistics  Statistics
	violation   *Violation
}

func newCluster(options options) *cluster {
	c := &cluster{
		options: options,
		random:  rand.New(rand.NewPCG(options.seed, 0)),
		timing:  membership.DefaultTiming(),
		network: networkConditions{maxDelay: time.Millisecond},
	}
	c.store = newStore(c)
	for index := range options.controllerCount {
		c.addController(index)
	}
	for index := range options.routerCount {
		c.addRouter(index)
	}
	for index := range options.hostCount {
		c.addHost(fmt.Sprintf("host-%d", index))
	}
	return c
}

func (c *cluster) findService(key string) *serviceHistory {
	return c.services[slices.IndexFunc(c.services, func(s *serviceHistory) bool { return s.key == key })]
}

// runUntil runs events until isDone returns true, which it checks every 10 ms.
// It returns false at the timeout or at the first violation.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := c.now + timeout; c.violation == nil; c.runFor(10 * time.Millisecond) {
		if isDone() {
			return true
		}
		if c.now >= deadline {
			break
		}
	}
	return false
}

func (c *cluster) runFor(duration time.Duration) {
	deadline := c.now + duration
	for c.violation == nil && c.runNextEvent(deadline) {
		c.statistics[EventCount]++
	}
}

func (c *cluster) logf(format string, arguments ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%11.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) drawBool(probability float64) bool {
	return probability > 0 && c.random.Float64() < probability
}

func (c *cluster) drawDuration(maximum time.Duration) time.Duration {
	return 1 + time.Duration(c.random.Int64N(int64(maximum)))
}

func drawElement[Element any](c *cluster, elements ...Element) Element {
	return elements[c.random.IntN(len(elements))]
}
