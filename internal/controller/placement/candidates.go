package placement

import (
	"container/heap"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxJoiningPerHost bounds the shards that a host copies at once for
	// balance. Repair exceeds it only if every suitable host has reached it.
	maxJoiningPerHost = 64

	// The cost of two replicas in one failure domain. A shared machine costs
	// more than any number of shared zones.
	sharedZoneCost    = 1
	sharedMachineCost = 2 * ReplicaCount
)

// candidateIndex finds the best host for a new replica in O(zones + log hosts).
// It has one heap for each zone, with the hosts that are Available or Recovering.
type candidateIndex []hostHeap

type hostHeap []*host

func newCandidateIndex(hosts []host, zoneCount int) candidateIndex {
	index := make(candidateIndex, zoneCount)
	for hostIndex := range hosts {
		if host := &hosts[hostIndex]; host.condition <= Recovering {
			host.tieBreaker = mixBits(xxhash.Sum64String(host.name) + uint64(host.replicaCount))
			heap.Push(&index[host.zone], host)
		}
	}
	return index
}

// addLoad changes the replica count of host. It also reorders the host among
// its equals: otherwise the same three hosts would share all their shards, and
// the failure of one would move all its homes to the other two.
func (c candidateIndex) addLoad(host *host, replicaCount int) {
	host.replicaCount += replicaCount
	if host.condition <= Recovering {
		host.tieBreaker = mixBits(host.tieBreaker)
		heap.Fix(&c[host.zone], host.heapIndex)
	}
}

func mixBits(value uint64) uint64 { return (value ^ value>>31) * 0x9e3779b97f4a7c15 }

// findBest returns the host that should join s in place of excluded (which may
// be nil) and its computeCost. It returns nil if every candidate is a replica already.
func (c candidateIndex) findBest(s *shard, excluded *host) (*host, int) {
	return c.runSearch(candidateSearch{shard: s, excluded: excluded})
}

func (c candidateIndex) runSearch(search candidateSearch) (*host, int) {
	for _, zone := range c {
		search.visit(zone, 0)
	}
	return search.best, search.bestCost
}

type candidateSearch struct {
	shard        *shard
	excluded     *host
	skipsStalled bool
	best         *host
	bestCost     int
}

// visit descends the heap only below hosts that share a machine with a replica.
// Any other host is at least as good as all its descendants.
func (c *candidateSearch) visit(zone hostHeap, index int) {
	if index >= len(zone) {
		return
	}
	host := zone[index]
	isSkipped := c.skipsStalled && host.isStalled
	if !isSkipped && !slices.ContainsFunc(c.shard.replicas, func(r replica) bool { return r.host == host }) {
		cost := c.shard.computeCost(host, c.excluded)
		if c.best == nil || cost < c.bestCost || (cost == c.bestCost && isLessLoaded(host, c.best)) {
			c.best, c.bestCost = host, cost
		}
		if cost < sharedMachineCost {
			return
		}
	}
	c.visit(zone, 2*index+1)
	c.visit(zone, 2*index+2)
}

// computeCost sums the failure domains that host shares with the staying replicas other than excluded.
func (s *shard) computeCost(host, excluded *host) int {
	cost := 0
	for _, r := range s.replicas {
		if r.host == excluded || !s.isStaying(r) {
			continue
		}
		if r.machine == host.machine {
			cost += sharedMachineCost
		}
		if r.zone == host.zone {
			cost += sharedZoneCost
		}
	}
	return cost
}

// acceptsMoves reports whether balancing may give the host another replica.
func (h *host) acceptsMoves() bool {
	return h.condition == Available && h.joiningCount < maxJoiningPerHost
}

func isLessLoaded(a, b *host) bool {
	if a.acceptsMoves() != b.acceptsMoves() {
		return a.acceptsMoves()
	}
	if loadA, loadB := a.computeMarginalLoad(a.replicaCount+1), b.computeMarginalLoad(b.replicaCount+1); loadA != loadB {
		return loadA < loadB
	}
	return a.tieBreaker < b.tieBreaker
}

func (h hostHeap) Len() int           { return len(h) }
func (h hostHeap) Less(i, j int) bool { return isLessLoaded(h[i], h[j]) }

func (h hostHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *hostHeap) Push(value any) {
	pushed := value.(*host)
	pushed.heapIndex = len(*h)
	*h = append(*h, pushed)
}

func (h *hostHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
