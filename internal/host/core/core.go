// Package core combines the gate and the cap escrow of one host into a
// single state machine, which the host process and the simulator both drive.
//
// The caller serializes all calls. After each call or batch of calls it checks
// HasOutput, calls TakeOutput and executes the actions.
package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

// maxTickInterval bounds Output.NextTick, so that the caller's timer arithmetic cannot overflow.
const maxTickInterval = time.Hour

// Config holds the parameters of a Core.
type Config struct {
	// Name is the host's node name.
	Name   string
	Gate   gate.Config
	Escrow escrow.Config
}

// NewDefaultConfig returns the production parameters for the host name.
func NewDefaultConfig(name string) Config {
	return Config{Name: name, Gate: gate.NewDefaultConfig(), Escrow: escrow.NewDefaultConfig()}
}

// Update is a batch of stored records.
type Update = escrow.Update

// Output holds the actions that the caller must execute.
type Output struct {
	gate.Output
	escrow.Actions
	// NextTick is when Tick must be called next. It replaces the previous value.
	NextTick time.Duration
}

// Core is the protocol state of one host.
type Core struct {
	gate   *gate.Gate
	escrow *escrow.Escrow
	timers timerheap.Heap
	output Output
	// announcedTick is the NextTick that the caller's timer is set to.
	announcedTick time.Duration

	admissionDeadline time.Duration
	isDrainStarted    bool
}

// New returns a Core that admits nothing until it has an incarnation, its own
// host record with that incarnation, and an admission deadline.
func New(config Config) (*Core, error) {
	if err := errors.Join(config.Gate.Validate(), config.Escrow.Validate()); err != nil {
		return nil, err
	}
	if config.Gate.SlotTimeout <= escrow.FailureTimeout {
		return nil, fmt.Errorf("slot_timeout %v must be above the failure timeout %v of a holder", config.Gate.SlotTimeout, escrow.FailureTimeout)
	}
	c := &Core{announcedTick: timerheap.Never}
	c.gate = gate.New(config.Gate, &c.timers, &c.output.Output)
	c.escrow = escrow.New(config.Name, config.Escrow, c.gate, &c.timers, &c.output.Actions)
	return c, nil
}

// Apply loads records. A deploy of one of them may be acknowledged once IsRolloutComplete is true.
func (c *Core) Apply(update Update, now time.Duration) {
	c.escrow.Apply(update, now)
	c.updateAdmission(now)
}

// IsRolloutComplete reports whether new connections to the service key follow its
// record, and its replicas have the slots to serve it if this host fails.
func (c *Core) IsRolloutComplete(key string, now time.Duration) bool {
	service := c.escrow.FindService(key)
	return service == nil || !service.IsRamping(now) && !c.escrow.HasPendingGrant(key, now)
}

// CanJoinSpread reports whether this host would accept a further service of which it is no replica.
func (c *Core) CanJoinSpread() bool { return c.escrow.CanJoinSpread() }

// SetIncarnation records a registration. A new incarnation has no grants; open leases continue.
func (c *Core) SetIncarnation(incarnation int64, now time.Duration) {
	c.escrow.SetIncarnation(incarnation, now)
	c.updateAdmission(now)
}

// SetAdmissionDeadline sets the end of the admission lease. The lease of a new
// incarnation must be set after SetIncarnation.
func (c *Core) SetAdmissionDeadline(deadline time.Duration) {
	c.admissionDeadline = deadline
	if !c.escrow.IsMember() {
		deadline = 0
	}
	c.gate.SetAdmissionDeadline(deadline)
}

// StartDrain makes the host take nothing new and stop its instances as they become idle.
func (c *Core) StartDrain(now time.Duration) {
	c.isDrainStarted = true
	c.updateAdmission(now)
}

func (c *Core) updateAdmission(now time.Duration) {
	c.SetAdmissionDeadline(c.admissionDeadline)
	c.gate.SetDraining(c.isDrainStarted || c.escrow.IsDraining(), now)
	c.escrow.Flush(now)
}

// SetMemoryFull records whether no further instance fits in memory.
func (c *Core) SetMemoryFull(isFull bool) { c.gate.SetMemoryFull(isFull) }

// Acquire returns a Leased, Rejected or Pending decision.
func (c *Core) Acquire(request gate.Request, now time.Duration) gate.Decision {
	if service := c.escrow.FindService(request.Service); service != nil {
		return c.gate.Acquire(service, request, now)
	}
	decision := gate.Decision{Status: gate.Rejected, Code: failure.Unavailable, Retry: session.RetryElsewhere, Session: request.Session, Stream: request.Stream}
	// Only the home can tell that a service does not exist.
	switch homeName, isThisHost := c.escrow.FindHome(request.Service); {
	case isThisHost && c.gate.CanAdmit(now):
		decision.Code, decision.Retry = failure.ServiceNotFound, session.RetryNever
	case !isThisHost && homeName != "":
		decision.Hosts = []string{homeName}
	}
	return decision
}

// HasUnlistedDomain reports whether the service of a lease has lost the custom domain of its request.
func (c *Core) HasUnlistedDomain(lease gate.LeaseID) bool { return c.gate.HasUnlistedDomain(lease) }

// MarkDelivered reports that the instance of a lease is sent its request.
func (c *Core) MarkDelivered(lease gate.LeaseID, now time.Duration) { c.gate.MarkDelivered(lease, now) }

// MarkAnswered reports the response head of a lease that stays open.
func (c *Core) MarkAnswered(lease gate.LeaseID, now time.Duration) { c.gate.MarkAnswered(lease, now) }

// AddCPUSample answers an entry of Output.Samples.
func (c *Core) AddCPUSample(instance gate.InstanceID, sample limiter.Sample, now time.Duration) {
	c.gate.AddCPUSample(instance, sample, now)
}

// Release ends a lease or cancels a pending request.
func (c *Core) Release(lease gate.LeaseID, outcome gate.Outcome, now time.Duration) {
	c.gate.Release(lease, outcome, now)
}

// ReportBoot reports that an instance boots, which can take up to bootTimeout.
func (c *Core) ReportBoot(instance gate.InstanceID, bootTimeout time.Duration) {
	c.gate.ReportBoot(instance, bootTimeout)
}

// ReportStartDelay is gate.Gate.ReportStartDelay.
func (c *Core) ReportStartDelay(instance gate.InstanceID, delay, now time.Duration) {
	c.gate.ReportStartDelay(instance, delay, now)
}

// RequeueStart is gate.Gate.RequeueStart.
func (c *Core) RequeueStart(instance gate.InstanceID, now time.Duration) {
	c.gate.RequeueStart(instance, now)
}

// ReportResume reports that an instance continues a suspended one.
func (c *Core) ReportResume(instance gate.InstanceID) { c.gate.ReportResume(instance) }

// FinishRestore reports the result of a restore: None, NoCapacity or RestoreFailed.
func (c *Core) FinishRestore(instance gate.InstanceID, code failure.Code, now time.Duration) {
	c.gate.FinishRestore(instance, code, now)
}

// RemoveInstance reports that a restored instance has exited, whether or not it was asked to stop.
func (c *Core) RemoveInstance(instance gate.InstanceID, now time.Duration) {
	c.gate.RemoveInstance(instance, now)
}

// RetireHungInstance gives an instance no further lease, unless another of its revision was retired too recently.
func (c *Core) RetireHungInstance(instance gate.InstanceID, now time.Duration) (isRetired bool) {
	return c.gate.RetireHungInstance(instance, now)
}

// FailHungRestore stops a restored instance that accepts no connection.
func (c *Core) FailHungRestore(instance gate.InstanceID, now time.Duration) {
	c.gate.FailHungRestore(instance, now)
}

// DivertWaiters is gate.Gate.DivertWaiters.
func (c *Core) DivertWaiters(instance gate.InstanceID, now time.Duration) (divertedCount int) {
	defer c.escrow.Flush(now)
	return c.gate.DivertWaiters(instance, now)
}

// Receive handles a message from the authenticated host sender.
func (c *Core) Receive(sender string, message escrow.Message, now time.Duration) {
	if message.Kind == escrow.KindStart {
		if service := c.escrow.FindService(message.StartingService); service != nil {
			c.gate.StopUnusedResumes(service, now)
		}
	}
	c.escrow.Receive(sender, message, now)
	c.escrow.Flush(now)
}

// Tick runs the timers that are due. HasOutput is true afterwards.
func (c *Core) Tick(now time.Duration) {
	c.timers.FireDue(now)
	c.escrow.Flush(now)
	c.announcedTick = timerheap.Never
}

// HasOutput reports whether TakeOutput has actions or an earlier NextTick.
func (c *Core) HasOutput() bool {
	output := &c.output
	return len(output.Decisions)+len(output.Restores)+len(output.Continuations)+len(output.Stops)+len(output.Samples)+len(output.Messages)+len(output.HolderUpdates) > 0 ||
		c.escrow.NeedsFlush() || c.announcedTick == timerheap.Never || c.timers.GetNextDeadline() < c.announcedTick
}

// TakeOutput replaces the content of output with the pending actions, reusing its slices.
func (c *Core) TakeOutput(output *Output, now time.Duration) {
	c.escrow.Flush(now)
	c.announcedTick = min(c.timers.GetNextDeadline(), now+maxTickInterval)
	c.output.NextTick = c.announcedTick
	*output, c.output = c.output, Output{
		Output:  gate.Output{Decisions: output.Decisions[:0], Restores: output.Restores[:0], Continuations: output.Continuations[:0], Stops: output.Stops[:0], Samples: output.Samples[:0]},
		Actions: escrow.Actions{Messages: output.Messages[:0], HolderUpdates: output.HolderUpdates[:0]},
	}
}

// IsReady reports whether the host has loaded its records and may admit.
func (c *Core) IsReady(now time.Duration) bool { return c.gate.CanAdmit(now) }

// FindPromise is escrow.Escrow.FindPromise.
func (c *Core) FindPromise(key string) escrow.Promise { return c.escrow.FindPromise(key) }

// CountHomes returns the number of shards whose home is this host.
func (c *Core) CountHomes() int { return c.escrow.CountHomes() }

// GetTotals returns the host's counters in constant time.
func (c *Core) GetTotals() gate.Totals {
	totals := c.gate.GetTotals()
	totals.ServiceCount = c.escrow.CountServices()
	return totals
}

// CheckDomain reports whether the service key has lost domain after storeRevision, other than by a move within its project.
func (c *Core) CheckDomain(key, domain string, storeRevision int64, now time.Duration) (isRemoved, isKnown bool) {
	service := c.escrow.FindService(key)
	if service == nil || !c.gate.CanAdmit(now) {
		return false, false
	}
	record := &service.Record
	if record.Domains[domain] {
		return record.CreateRevision > storeRevision, true // The domain was added to a later service with the same key.
	}
	return record.Generation > storeRevision && !slices.Contains(record.MovedDomains, domain), true
}

// GetGrantedSlots returns this host's share of the cap of the service key.
func (c *Core) GetGrantedSlots(key string) int {
	if service := c.escrow.FindService(key); service != nil {
		return service.GetGrant().Slots
	}
	return 0
}

// ListLeases returns the leases and waiting requests of the service key.
func (c *Core) ListLeases(key string) []gate.LeaseInfo { return c.gate.ListLeases(key) }

// ListInstances returns the instances of the service key, or of all services if key is empty.
func (c *Core) ListInstances(key string) []gate.InstanceInfo { return c.gate.ListInstances(key) }
