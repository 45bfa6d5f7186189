// Package escrow implements the escrow that keeps a service's cap across hosts.
//
// The home of a shard keeps a ledger of the slots that each other host may be
// using, and its own gate has the rest. The other hosts are holders. For each
// service, the sum over hosts of max(grant, open) never exceeds the cap at the
// moment of an admission.
//
// A refusal needs proof that more requests than the cap were present at one
// instant, and that every slot was in use. A holder that is suspect, or silent for
// FailureTimeout, counts as using all of its slots. A first deploy is acknowledged
// once the responsive replicas have their standing grants.
//
// The package has no I/O, goroutine, lock or clock.
package escrow

import "slices"

// HostState is the membership state of one incarnation of a host.
type HostState uint8

// The states. Fenced and Dead are final for an incarnation.
const (
	Active HostState = iota
	// Suspect hosts are silent, but may still admit.
	Suspect
	// Fenced hosts admit nothing, but may have open leases.
	Fenced
	// Dead hosts have no instances.
	Dead
)

// Host is the stored record of a host.
type Host struct {
	Name string
	// Machine is equal for hosts that share CPUs.
	Machine string
	Zone    string
	// Version is the store revision of the record's last write.
	Version int64
	// Incarnation increases with each registration. An earlier incarnation is
	// either the same process or has no live instance.
	Incarnation int64
	State       HostState
	Draining    bool
	// OpenSlotsKnown means that every router has stopped using this fenced host.
	// OpenSlots then bounds its open requests for each service key.
	OpenSlotsKnown bool
	OpenSlots      map[string]uint32
}

// Shard is the stored record of a shard.
type Shard struct {
	Index uint32
	// Version is the store revision of the record's last write.
	Version int64
	// Epoch increases when Home changes.
	Epoch    int64
	Home     string
	Standby  string
	Replicas []string
	// Holders lists the other hosts that may have grants or leases: former replicas and spill targets.
	Holders []string
	Spreads []Spread
}

// Spread is the stored form of the hosts that one service uses beyond its home.
type Spread struct {
	Service string
	// Holders lists the members of Shard.Holders that were added for Service. A host
	// that any spread lists here gets slots only of the services that list it.
	Holders []string
	// ReadyHosts lists the hosts to which routers send requests. Empty means the home.
	ReadyHosts []string
}

// HolderUpdate changes Shard.Holders and replaces Shard.Spreads, on the condition that the shard record is
// still at ShardVersion and the sender's host record still has Incarnation.
type HolderUpdate struct {
	Shard        uint32
	ShardVersion int64
	Incarnation  int64
	Add          []string
	Remove       []string
	Spreads      []Spread
}

// scope is the set of a shard's services of which a host may have slots.
type scope struct {
	isUnrestricted bool
	keys           []string
}

func (s scope) contains(key string) bool { return s.isUnrestricted || slices.Contains(s.keys, key) }

// findScope returns the scope of the shard's member hostName.
func (s *Shard) findScope(hostName string) (found scope) {
	for _, spread := range s.Spreads {
		if slices.Contains(spread.Holders, hostName) {
			found.keys = append(found.keys, spread.Service)
		}
	}
	found.isUnrestricted = len(found.keys) == 0
	return found
}

// ListServiceHosts returns the members that may have slots of the service key.
func (s *Shard) ListServiceHosts(key string) []string {
	return slices.DeleteFunc(s.ListMembers(), func(name string) bool {
		return name != s.Home && !slices.Contains(s.Replicas, name) && !s.findScope(name).contains(key)
	})
}

// findSpread returns the zero value if the service key has no spread.
func (s *Shard) findSpread(key string) Spread {
	for _, spread := range s.Spreads {
		if spread.Service == key {
			return spread
		}
	}
	return Spread{}
}

func (s Spread) isEqual(other Spread) bool {
	return s.Service == other.Service && slices.Equal(s.Holders, other.Holders) && slices.Equal(s.ReadyHosts, other.ReadyHosts)
}
