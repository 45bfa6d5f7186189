package feed

import (
	"slices"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

// shardsPerSpillGroup gives a group 128 to 256 hosts, since a large cluster has 5 to 10 shards for each host.
const shardsPerSpillGroup = 1280

// directory sends each host the records of only the hosts that it may call: those
// in its shards, and its spill group. Sending all records to all hosts would make a
// restart quadratic (journal/082-feed.md). It is guarded like the Hub's maps.
type directory struct {
	groupCount uint32
	records    map[string]*clusterv1.NodeRecord
	// groups has the names of the hosts in each spill group.
	groups map[uint32][]string
	// followers has, by node name, the streams that receive its record.
	followers map[string]map[*subscriber]struct{}
}

func newDirectory(layout naming.ShardLayout) *directory {
	return &directory{
		groupCount: countGroups(layout),
		records:    map[string]*clusterv1.NodeRecord{},
		groups:     map[uint32][]string{},
		followers:  map[string]map[*subscriber]struct{}{},
	}
}

func countGroups(layout naming.ShardLayout) uint32 {
	return max(1, layout.ComputeBaseCount()/shardsPerSpillGroup)
}

// updateGroups divides the hosts again once the shard count has doubled.
func (d *directory) updateGroups(layout naming.ShardLayout, hostStreams map[string]*subscriber) {
	if countGroups(layout) == d.groupCount {
		return
	}
	previous := d.groups
	d.groupCount, d.groups = countGroups(layout), map[uint32][]string{}
	for _, names := range previous {
		for _, name := range names {
			d.addToGroup(name, hostStreams)
		}
	}
}

func (d *directory) deleteRecord(name string) {
	delete(d.records, name)
	group := d.computeGroup(name)
	d.groups[group] = slices.DeleteFunc(d.groups[group], func(member string) bool { return member == name })
}

func (d *directory) computeGroup(host string) uint32 {
	return naming.ComputeShard(host, d.groupCount)
}

func (d *directory) publishRecord(record *clusterv1.NodeRecord, hostStreams map[string]*subscriber) {
	wasHost := d.records[record.Name].GetRole() == clusterv1.NodeRole_NODE_ROLE_HOST
	d.records[record.Name] = record
	for target := range d.followers[record.Name] {
		enqueue(target, &target.pending.Nodes, record)
	}
	if !wasHost && record.Role == clusterv1.NodeRole_NODE_ROLE_HOST {
		d.addToGroup(record.Name, hostStreams)
	}
}

func (d *directory) addToGroup(name string, hostStreams map[string]*subscriber) {
	group := d.computeGroup(name)
	d.groups[group] = append(d.groups[group], name)
	for _, member := range d.groups[group] {
		if target := hostStreams[member]; target != nil {
			d.followNodes(target, name)
		}
	}
	// A host may open its feed before it registers.
	if target := hostStreams[name]; target != nil {
		d.followNodes(target, d.groups[group]...)
	}
}

// followNodes sends target the current and all later records of names. A stream never
// stops following a node, because its host would keep a stale record.
func (d *directory) followNodes(target *subscriber, names ...string) {
	for _, name := range names {
		if _, isFollowing := d.followers[name][target]; isFollowing {
			continue
		}
		putNested(d.followers, name, target, struct{}{})
		target.followedNodes = append(target.followedNodes, name)
		if record := d.records[name]; record != nil {
			enqueue(target, &target.pending.Nodes, record)
		}
	}
}

func (d *directory) removeFollower(target *subscriber) {
	for _, name := range target.followedNodes {
		delete(d.followers[name], target)
	}
}

func putNested[Outer, Inner comparable, Value any](index map[Outer]map[Inner]Value, outer Outer, inner Inner, value Value) {
	if index[outer] == nil {
		index[outer] = map[Inner]Value{}
	}
	index[outer][inner] = value
}
