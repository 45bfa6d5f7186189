package membership

import (
	"cmp"
	"slices"
)

// MaxWitnessCount bounds the size of a witness set.
const MaxWitnessCount = 7

// Endpoint is the name and the cluster address of a router.
type Endpoint struct {
	Name    string
	Address string
}

// WitnessMember is one router of a witness set.
type WitnessMember struct {
	Endpoint
	DiskID string
}

// WitnessSet lists the routers of which a majority can renew a lease.
type WitnessSet struct {
	// Version increases with each change and is at most the store revision of that change.
	Version int64
	// Members is sorted by name.
	Members []WitnessMember
}

// countMajority returns how many members a host needs.
func (s WitnessSet) countMajority() int { return len(s.Members)/2 + 1 }

// countBlockingQuorum returns how many members the Detector needs: the
// smallest number that intersects every majority.
func (s WitnessSet) countBlockingQuorum() int { return (len(s.Members) + 1) / 2 }

// RetiredWitnessSet is an earlier set that some hosts may still use.
type RetiredWitnessSet struct {
	WitnessSet
	// Hosts lists, sorted, the hosts that may still use the set. Empty means any host.
	Hosts []string
}

// WitnessRecord is the stored witness configuration.
type WitnessRecord struct {
	// Revision has the meaning of Record.Revision.
	Revision int64
	Current  WitnessSet
	Retired  []RetiredWitnessSet
}

// SelectWitnesses picks up to MaxWitnessCount of routers, on distinct machines
// and spread evenly over zones. Among equals it keeps members of current.
func SelectWitnesses(routers []Identity, current WitnessSet) []WitnessMember {
	computeChangeCost := func(router Identity) int {
		if slices.ContainsFunc(current.Members, func(member WitnessMember) bool { return member.Name == router.Name }) {
			return 0
		}
		return 1
	}
	var members []WitnessMember
	countByZone := map[string]int{}
	for len(routers) > 0 && len(members) < MaxWitnessCount {
		best := slices.MinFunc(routers, func(a, b Identity) int {
			return cmp.Or(countByZone[a.Zone]-countByZone[b.Zone], computeChangeCost(a)-computeChangeCost(b), cmp.Compare(a.Name, b.Name))
		})
		members = append(members, WitnessMember{Endpoint: best.getEndpoint(), DiskID: best.DiskID})
		countByZone[best.Zone]++
		routers = slices.DeleteFunc(routers, func(router Identity) bool { return router.Machine == best.Machine })
	}
	slices.SortFunc(members, func(a, b WitnessMember) int { return cmp.Compare(a.Name, b.Name) })
	return members
}

func (i Identity) getEndpoint() Endpoint { return Endpoint{Name: i.Name, Address: i.ClusterAddress} }
