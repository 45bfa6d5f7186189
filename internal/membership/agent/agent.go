// Package agent is the I/O shell of package membership on hosts and routers. An
// Agent registers its node and renews its lease. A router also serves a Witness.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
	"cirrus.example/cirrus/internal/util/version"
)

// deregisterIntervalCount is the number of Timing.RenewInterval periods that Deregister
// divides among the controllers as their timeouts. Each gets at least one.
const deregisterIntervalCount = 5

// clockOrigin is the time.Time that stands for a reading of zero of Config.ReadClock.
var clockOrigin = time.Unix(0, 0)

// Config configures an Agent.
type Config struct {
	// ProcessID is membership.Identity.ProcessID. Zero selects a random one.
	ProcessID uint64
	// Node.Identity determines whether the node registers as a host or as a router.
	Node node.Config
	// Controllers is the list that the node's feed uses. It defaults to a new one.
	Controllers *controllerlist.List
	// The addresses are the advertised ones. Hosts have a SessionAddress and routers a ClientAddress.
	ClusterAddress   string
	SessionAddress   string
	ClientAddress    string
	TLSClientAddress string
	// ListenerID is the result of listenerid.Format for the listener of ClusterAddress.
	ListenerID string
	Version    string
	// Weight is the value of membership.Identity.Weight.
	Weight uint32
	// ReadClock is the clock of the deadlines in Status. A host passes
	// CLOCK_BOOTTIME. The default is the monotonic time since New.
	ReadClock func() time.Duration
	// OnStatus, if set, receives the newest Status about once a second. Calls do not
	// overlap, and the changes during a call are coalesced. It must not call the Agent.
	OnStatus func(Status)
	// GetProblem, if set, returns the value for membership.Record.Problem. It must not block.
	GetProblem func() string
	// LacksSnapshots, if set, returns the value for membership.Record.LacksSnapshots. It must not block.
	LacksSnapshots func() bool
	// LacksDiskSpace, if set, returns the value for membership.Record.LacksDiskSpace. It must not block.
	LacksDiskSpace func() bool
	// Timing defaults to membership.DefaultTiming.
	Timing membership.Timing
}

// Status is membership.Status with deadlines as readings of Config.ReadClock.
type Status struct {
	Incarnation       int64
	AdmissionDeadline time.Duration
	SurvivalDeadline  time.Duration
	Draining          bool
}

// Agent maintains one process's membership in the cluster. It is safe for concurrent use.
type Agent struct {
	config      Config
	identity    membership.Identity
	controllers *controllerPool
	// renewSignal and confirmSignal wake the two loops of Run.
	renewSignal   chan struct{}
	confirmSignal chan struct{}
	registered    event
	removal       event
	removed       event

	// statusMutex is held, outside mutex, during OnStatus.
	statusMutex      sync.Mutex
	publishedVersion uint64

	mutex         sync.Mutex
	lease         *membership.Lease
	statusVersion uint64 // counts the changes of lease.Status
	// lastProblem is the last logged reason why renewals fail, or empty.
	lastProblem       string
	unconfirmedShards map[uint32]bool
}

// event is a channel that is closed at most once.
type event struct {
	done    chan struct{}
	trigger func()
}

func newEvent() event {
	done := make(chan struct{})
	return event{done: done, trigger: sync.OnceFunc(func() { close(done) })}
}

// New returns an Agent. The data directory must be locked.
func New(config Config) (*Agent, error) {
	config.Timing = cmp.Or(config.Timing, membership.DefaultTiming())
	if err := config.Timing.Validate(); err != nil {
		return nil, err
	}
	if len(config.Node.Controllers) == 0 {
		return nil, errors.New("--controllers must list the cluster address of at least one controller")
	}
	if config.Controllers == nil {
		config.Controllers = controllerlist.Open(config.Node.DataDir, config.Node.Controllers)
	}
	if config.ReadClock == nil {
		start := time.Now()
		config.ReadClock = func() time.Duration { return time.Since(start) }
	}
	diskID, err := loadDiskID(config.Node.DataDir, config.Node.Machine)
	if err != nil {
		return nil, err
	}
	lockID, err := readLockID(config.Node.DataDir)
	if err != nil {
		return nil, err
	}
	identity := membership.Identity{
		Name:             config.Node.Identity.Name,
		Role:             wire.DecodeRole(config.Node.Identity.Role),
		Machine:          config.Node.Machine,
		Zone:             config.Node.Zone,
		Weight:           config.Weight,
		DiskID:           diskID,
		LockID:           lockID,
		ProcessID:        cmp.Or(config.ProcessID, rand.Uint64()),
		ClusterAddress:   config.ClusterAddress,
		SessionAddress:   config.SessionAddress,
		ClientAddress:    config.ClientAddress,
		TLSClientAddress: config.TLSClientAddress,
		ListenerID:       config.ListenerID,
		Version:          config.Version,

		StoreFormatVersion: version.StoreFormat,
	}
	return &Agent{
		config:            config,
		identity:          identity,
		controllers:       newControllerPool(config.Node, config.Controllers),
		renewSignal:       make(chan struct{}, 1),
		confirmSignal:     make(chan struct{}, 1),
		registered:        newEvent(),
		removal:           newEvent(),
		removed:           newEvent(),
		lease:             membership.NewLease(config.Timing, identity),
		unconfirmedShards: map[uint32]bool{},
	}, nil
}

// Run registers the node and renews its lease until ctx ends, then returns nil.
// It must keep running while the node drains. A host calls it only when no
// instance of an earlier process is left.
func (a *Agent) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { a.renewWithControllers(ctx) })
	if a.identity.Role == membership.RoleHost {
		loops.Go(func() { a.renewWithWitnesses(ctx) })
		loops.Go(func() { a.sendConfirmations(ctx) })
	}
	loops.Wait()
	a.controllers.close()
	return nil
}

// Registered is closed after the first grant has been passed to OnStatus.
func (a *Agent) Registered() <-chan struct{} { return a.registered.done }

// RemovalRequested is closed when an operator removes the running node, which
// should then shut down as it does on SIGTERM.
func (a *Agent) RemovalRequested() <-chan struct{} { return a.removal.done }

// Removed is closed when a controller answers that the node's removal is complete.
func (a *Agent) Removed() <-chan struct{} { return a.removed.done }

// ListWitnesses returns the names of the routers that can renew the lease.
func (a *Agent) ListWitnesses() (names []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, witness := range a.lease.ListWitnesses() {
		names = append(names, witness.Name)
	}
	return names
}

// StartDrain asks the controllers to hand the node's homes, replicas or witness duty to other nodes.
func (a *Agent) StartDrain() {
	a.updateLease(func(lease *membership.Lease) { lease.AdvancePhase(membership.Stopping) })
	sendSignal(a.renewSignal)
}

// Deregister ends admission and tells the controllers, which frees the node's
// slots at once. A host must have stopped all its instances. After an error the
// failure detector reaches the same result later.
func (a *Agent) Deregister(ctx context.Context) error {
	a.updateLease(func(lease *membership.Lease) { lease.AdvancePhase(membership.Stopped) })
	var err error
	addresses := a.config.Controllers.ListAddresses()
	for range addresses {
		timeout := a.config.Timing.RenewInterval * time.Duration(max(1, deregisterIntervalCount/len(addresses)))
		if err = a.renewOnce(ctx, timeout); err == nil {
			return nil
		}
	}
	return fmt.Errorf("deregister node %q: %w", a.identity.Name, err)
}

func (a *Agent) readClock() time.Time { return clockOrigin.Add(a.config.ReadClock()) }

// updateLease calls update, and returns when the resulting status or a newer one is published.
func (a *Agent) updateLease(update func(*membership.Lease)) {
	a.mutex.Lock()
	previous := a.lease.Status()
	update(a.lease)
	if status := a.lease.Status(); status != previous && status.Incarnation != 0 {
		a.statusVersion++
	}
	version := a.statusVersion
	a.mutex.Unlock()
	a.publishStatus(version)
}

// publishStatus always publishes the newest status. If it published each one in
// turn, an OnStatus that is slower than the renewals would get ever older
// deadlines, and finally expired ones.
func (a *Agent) publishStatus(minimumVersion uint64) {
	a.statusMutex.Lock()
	defer a.statusMutex.Unlock()
	if a.publishedVersion >= minimumVersion {
		return
	}
	a.mutex.Lock()
	status := a.lease.Status()
	a.publishedVersion = a.statusVersion
	a.mutex.Unlock()
	if a.config.OnStatus != nil {
		a.config.OnStatus(Status{
			Incarnation:       status.Incarnation,
			AdmissionDeadline: max(0, status.AdmissionDeadline.Sub(clockOrigin)),
			SurvivalDeadline:  status.SurvivalDeadline.Sub(clockOrigin),
			Draining:          status.Draining,
		})
	}
	a.registered.trigger()
	if status.RemovalRequested {
		a.removal.trigger()
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// waitForSignal returns after timeout or a signal, and false if ctx has ended.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}
