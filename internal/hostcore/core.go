// Package hostcore combines the gate and the cap escrow of one host into a
// single state machine, which the host process and the simulator both drive.
//
// The caller serializes all calls. After each call or batch of calls it checks
// HasOutput, calls TakeOutput and executes the actions.
package hostcore

import (
	"time"

	"cirrus.example/cirrus/internal/failure"
	"cirrus.example/cirrus/internal/gate"
	"cirrus.example/cirrus/internal/home"
)

// Config holds the parameters of a Core.
type Config struct {
	// Name is the host's node name.
	Name string
}

// NewDefaultConfig returns the production parameters for the host name.
func NewDefaultConfig(name string) Config { return Config{Name: name} }

// Update is a batch of stored records. Hosts and Shards must come from one
// ordered feed: a record of store revision V implies that every change up to V
// in this host's scope is in this Update or an earlier one. Services may run
// ahead of the feed. Duplicates are ignored. The Core retains the records' slices and maps.
type Update struct {
	// ShardCount must be set in the first Update.
	ShardCount uint32
	Hosts      []home.Host
	Shards     []home.Shard
	Services   []gate.Record
	// DroppedShards lists the shards that no longer list this host.
	DroppedShards []uint32
}

// Output holds the actions that the caller must execute.
type Output struct {
	gate.Output
	// Messages are sent best effort: loss, duplication and reordering are tolerated.
	Messages []home.Envelope
	// HolderUpdates are sent to a controller best effort. The result arrives as a shard record.
	HolderUpdates []home.HolderUpdate
	// NextTick is when Tick must be called next. It replaces the previous value.
	NextTick time.Duration
}

// Core is the protocol state of one host.
type Core struct{}

// New returns a Core that admits nothing until it has an incarnation, its own
// host record with that incarnation, and an admission deadline.
func New(config Config) (*Core, error) { return &Core{}, nil }

// Apply loads records. When it returns, a deploy of those records may be acknowledged.
func (c *Core) Apply(update Update, now time.Duration) {}

// SetIncarnation records a registration. A new incarnation has no grants; open leases continue.
func (c *Core) SetIncarnation(incarnation int64, now time.Duration) {}

// SetAdmissionDeadline sets the end of the admission lease.
func (c *Core) SetAdmissionDeadline(deadline time.Duration) {}

// StartDrain makes the host take nothing new, return its grants and stop idle instances.
func (c *Core) StartDrain(now time.Duration) {}

// SetLoad records the host's load level.
func (c *Core) SetLoad(load gate.Load, now time.Duration) {}

// Acquire returns a Leased, Rejected or Pending decision.
func (c *Core) Acquire(request gate.Request, now time.Duration) gate.Decision {
	return gate.Decision{Status: gate.Rejected, Code: failure.Unavailable}
}

// Release ends a lease or cancels a pending request.
func (c *Core) Release(lease gate.LeaseID, outcome gate.Outcome, now time.Duration) {}

// Reassign moves a lease whose instance was unreachable, and received no byte of
// the request, to another instance. The result has the same meaning as that of Acquire.
func (c *Core) Reassign(lease gate.LeaseID, now time.Duration) gate.Decision {
	return gate.Decision{Status: gate.Rejected, Code: failure.Unavailable}
}

// CloseSession releases everything that session owns. Its app connections must be closed first.
func (c *Core) CloseSession(session gate.SessionID, now time.Duration) {}

// FinishRestore reports the result of a restore: None, NoCapacity or RestoreFailed.
func (c *Core) FinishRestore(instance gate.InstanceID, code failure.Code, now time.Duration) {}

// RemoveInstance reports that a restored instance has exited, whether or not it was asked to stop.
func (c *Core) RemoveInstance(instance gate.InstanceID, now time.Duration) {}

// Receive handles a message from the authenticated host sender.
func (c *Core) Receive(sender string, message home.Message, now time.Duration) {}

// Tick runs the timers that are due.
func (c *Core) Tick(now time.Duration) {}

// HasOutput reports whether TakeOutput has actions or an earlier NextTick.
func (c *Core) HasOutput() bool { return false }

// TakeOutput replaces the content of output with the pending actions, reusing its slices.
func (c *Core) TakeOutput(output *Output, now time.Duration) {}

// IsReady reports whether the host has loaded its records and may admit.
func (c *Core) IsReady(now time.Duration) bool { return false }

// CountHomes returns the number of shards whose home is this host.
func (c *Core) CountHomes() int { return 0 }

// GetTotals returns the host's counters in constant time.
func (c *Core) GetTotals() gate.Totals { return gate.Totals{} }

// ListLeases returns the leases and waiting requests of the service key.
func (c *Core) ListLeases(key string) []gate.LeaseInfo { return nil }

// ListInstances returns the instances of the service key, or of all services if key is empty.
func (c *Core) ListInstances(key string) []gate.InstanceInfo { return nil }
