// Package placement assigns shards to hosts. Plan is a pure, deterministic
// function from the current placement to its next step. The caller stores the
// result and calls it again whenever a host or a shard has changed.
package placement

import "slices"

// ReplicaCount is the number of replicas of a shard, if there are enough hosts.
const ReplicaCount = 3

// MaxBalanceMoves bounds the shards that one plan changes for balance.
const MaxBalanceMoves = 256

// Repair and balance share one budget of copies in progress, so that copies occupy a bounded part of the
// cluster's network and disks. The first live replica of a shard is exempt, as is replaceSecondFailure.
const (
	liveHostsPerCopy = 10
	minCopyBudget    = 64
	// maxChargedCopiesPerHost keeps a host whose copies never end from using up the budget. A host copies one shard at a time.
	maxChargedCopiesPerHost = 4
)

// Condition is how usable a host is. Lower values are better.
type Condition uint8

const (
	// Available hosts take any duty.
	Available Condition = iota
	// Recovering hosts failed recently. They take duties for repair, but not for balance.
	Recovering
	// Suspect hosts keep their duties and become a replica of no further shard.
	Suspect
	// Draining hosts hand over their duties, and stay replicas until their successors have caught up.
	Draining
	// Fenced hosts are replaced at once, but may have open requests.
	Fenced
	// Dead hosts have no open requests. They stay replicas only if no other host can.
	Dead
	// Removed hosts are dropped from every shard.
	Removed
)

// Host is the input for one host.
type Host struct {
	Name      string
	Machine   string
	Zone      string
	Condition Condition
	// Weight is the size to which the host's replicas and duties are proportional. Zero means the average.
	Weight int
	// MayReturn marks a Draining, Fenced or Dead host that is probably only
	// restarting. It loses its duties but stays a replica, so nothing is copied.
	MayReturn bool
	// LacksSnapshots ranks the host like a joining replica in each of its shards.
	LacksSnapshots bool
	// IsStalled marks a host that has joining replicas, of which none has caught up recently.
	IsStalled bool
}

// Shard is the placement of one shard. A shard without replicas is not placed yet.
type Shard struct {
	Index    uint32
	Replicas []string
	// Home and Standby are distinct replicas. Standby is empty if no other replica is alive.
	Home    string
	Standby string
	// ReturningHome, unless empty, is the replica that lost the home to a restart. It gets this home back instead of any
	// other, because each move of a home costs the suspended instances of its shard.
	ReturningHome string
	// Joining lists the replicas that have not caught up. The caller removes each once it has.
	Joining []string
	// Leaving, unless empty, is the replica to drop once Joining is empty.
	Leaving string
	// KeepsLeaving is only an input. It postpones the drop of Leaving, which may have a service that another replica lacks.
	KeepsLeaving bool
	// Holders lists the hosts outside Replicas that may have grants or open
	// requests. Plan adds dropped replicas, and removes only hosts that are
	// Dead, Removed or replicas again.
	Holders []string
}

// Plan returns the shards whose placement should change now. It does not modify
// its arguments. A host that a shard names but hosts lacks counts as Fenced.
func Plan(hosts []Host, shards []Shard) []Shard {
	p := newPlanner(hosts, shards)
	// The shards with the fewest live replicas use the copy budget first.
	for liveCount := 1; liveCount < ReplicaCount; liveCount++ {
		for index := range p.shards {
			if shard := &p.shards[index]; len(shard.replicas) > 0 {
				p.addMissingReplicas(shard, liveCount)
			}
		}
	}
	for index := range p.shards {
		p.repairShard(&p.shards[index])
	}
	// Balancing follows all repairs, so that it compares the final loads.
	for index, moveCount := 0, 0; index < len(p.shards) && moveCount < MaxBalanceMoves; index++ {
		if shard := &p.shards[index]; !shard.isChanged && shard.isQuiescent() {
			if p.balanceShard(shard); shard.isChanged {
				moveCount++
			}
		}
	}
	var changed []Shard
	for index := range p.shards {
		if shard := &p.shards[index]; shard.isChanged || slices.ContainsFunc(shards[index].Holders, p.isDead) {
			changed = append(changed, p.exportShard(shard, shards[index]))
		}
	}
	return changed
}
