package membership

import (
	"slices"
	"time"
)

// listUsableSets returns the witness sets with which host might renew its lease.
func (d *Detector) listUsableSets(host *trackedNode) []WitnessSet {
	var sets []WitnessSet
	if host.mayHaveReceived(d.witnesses.Current) {
		sets = append(sets, d.witnesses.Current)
	}
	for _, retired := range d.witnesses.Retired {
		if host.mayUse(retired) {
			sets = append(sets, retired.WitnessSet)
		}
	}
	return sets
}

// mayHaveReceived is false for a set that was created after the suspicion,
// because a host learns of a set only with a grant.
func (n *trackedNode) mayHaveReceived(set WitnessSet) bool {
	return n.evidence == nil || set.Version <= n.evidence.suspectRevision
}

func (n *trackedNode) mayUse(retired RetiredWitnessSet) bool {
	if n.State >= Dead || n.witnessVersion > retired.Version || !n.mayHaveReceived(retired.WitnessSet) {
		return false
	}
	_, isListed := slices.BinarySearch(retired.Hosts, n.Name)
	return isListed || len(retired.Hosts) == 0
}

// resolveMember returns where to query member. A router that restarted on the
// same disk with another address answers for its predecessor, if that has exited.
func (d *Detector) resolveMember(member WitnessMember) Endpoint {
	if router := d.nodesByName[member.Name]; router != nil && router.DiskID == member.DiskID && !router.PredecessorMayRun {
		return router.getEndpoint()
	}
	return member.Endpoint
}

// updateWitnesses returns the witness record to write, or nil if it is up to date.
func (d *Detector) updateWitnesses(now time.Time) *WitnessRecord {
	record := d.witnesses
	retired, changed := d.pruneRetiredSets()
	record.Retired = retired

	var candidates []Identity
	for _, router := range d.routers {
		isMember := slices.ContainsFunc(record.Current.Members, func(member WitnessMember) bool { return member.Name == router.Name })
		mayReturn := isMember && router.State == Suspect && now.Sub(router.observedAt) < d.timing.WitnessReplaceTimeout
		if (router.State == Active || mayReturn) && !router.IsDraining() {
			candidates = append(candidates, router.Identity)
		}
	}
	if members := SelectWitnesses(candidates, record.Current); len(members) > 0 && !slices.Equal(members, record.Current.Members) {
		if len(record.Current.Members) > 0 {
			record.Retired = append(record.Retired, RetiredWitnessSet{WitnessSet: record.Current})
		}
		record.Current = WitnessSet{Version: d.revision + 1, Members: members}
		changed = true
	}
	if !changed {
		return nil
	}
	return &record
}

// pruneRetiredSets drops the sets that no host uses. Once only silent hosts use
// a set, it lists them, so that the next leader knows that the others have confirmed.
func (d *Detector) pruneRetiredSets() (sets []RetiredWitnessSet, changed bool) {
	for _, retired := range d.witnesses.Retired {
		if !slices.ContainsFunc(d.hosts, func(host *trackedNode) bool { return host.State == Active && host.mayUse(retired) }) {
			var hostNames []string
			for _, host := range d.hosts {
				if host.mayUse(retired) {
					hostNames = append(hostNames, host.Name)
				}
			}
			changed = changed || len(hostNames) == 0 || len(hostNames) != len(retired.Hosts)
			if len(hostNames) == 0 {
				continue
			}
			retired.Hosts = hostNames
		}
		sets = append(sets, retired)
	}
	return sets, changed
}
