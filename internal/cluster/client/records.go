package client

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

// Update holds the records that are newer than those delivered before. Records are immutable.
type Update struct {
	// StoreRevision is the revision up to which the node is complete after this update.
	StoreRevision int64
	// Cluster is nil when unchanged.
	Cluster  *clusterv1.ClusterRecord
	Nodes    []*clusterv1.NodeRecord
	Shards   []*clusterv1.ShardRecord
	Services []*clusterv1.ServiceRecord
	Domains  []*clusterv1.DomainRecord
	// The node's pki.Identity already refuses the certificates that Removals revoke.
	Removals []*clusterv1.RemovalRecord
	// DroppedShards have left a host's scope and get no further updates.
	// DroppedServices are their services. Apply both last.
	DroppedShards   []uint32
	DroppedServices []string
}

func (u *Update) isEmpty() bool {
	recordCount := len(u.Nodes) + len(u.Shards) + len(u.Services) + len(u.Domains) + len(u.Removals) + len(u.DroppedShards) + len(u.DroppedServices)
	return recordCount == 0 && u.Cluster == nil
}

// records is a node's copy of its feed. It performs no I/O and no locking.
type records struct {
	// hostName is empty in a router, whose scope has every shard.
	hostName string
	revision int64
	cluster  *clusterv1.ClusterRecord
	nodes    map[string]*clusterv1.NodeRecord
	domains  map[string]*clusterv1.DomainRecord
	shards   map[uint32]*shardState
	removals map[string]*clusterv1.RemovalRecord
	// routers is used only in a host, whose nodes has no router.
	routers map[string]*clusterv1.NodeEndpoint
}

type shardState struct {
	// record is nil in a shard that was split off and has left the scope before the host received it.
	record *clusterv1.ShardRecord
	// isInScope is false from the host's removal until the shard is dropped.
	isInScope bool
	// services identifies each record. The host keeps the records in its own form.
	services map[string]recordVersion
	// latestRevision is at least the maximum revision in services.
	latestRevision int64
}

// recordVersion has a checksum because a store that was rolled back reuses revisions.
type recordVersion struct {
	revision int64
	checksum uint32
}

func computeVersion(record *clusterv1.ServiceRecord) recordVersion {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(record) // The record was decoded, so it is valid.
	return recordVersion{record.StoreRevision, crc32.ChecksumIEEE(encoded)}
}

func newRecords(hostName string) *records {
	return &records{
		hostName: hostName,
		nodes:    map[string]*clusterv1.NodeRecord{},
		domains:  map[string]*clusterv1.DomainRecord{},
		shards:   map[uint32]*shardState{},
		removals: map[string]*clusterv1.RemovalRecord{},
		routers:  map[string]*clusterv1.NodeEndpoint{},
	}
}

// merge applies a complete message. isFirst marks the first one of a stream.
func (r *records) merge(message *clusterv1.FeedUpdate, isFirst bool) *Update {
	update := &Update{StoreRevision: message.StoreRevision}
	r.revision = message.StoreRevision
	if isFirst {
		// The message lists the whole scope of a host.
		for _, shard := range r.shards {
			shard.isInScope = false
		}
	}
	if message.Cluster.GetStoreRevision() > r.cluster.GetStoreRevision() {
		r.cluster, update.Cluster = message.Cluster, message.Cluster
		r.moveSplitServices()
	}
	update.Nodes = mergeNamed(r.nodes, message.Nodes)
	update.Domains = r.mergeDomains(message)
	update.Removals = mergeNamed(r.removals, message.Removals)
	for _, node := range message.NodeAddresses {
		delete(r.routers, node.Name)
		if len(node.PublicListeners) > 0 && len(node.PrivateListeners) > 0 { // A router's only private listener has its cluster address.
			r.routers[node.Name] = &clusterv1.NodeEndpoint{
				Name: node.Name, Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, ClusterAddress: node.PrivateListeners[0], JoinTimeUnixMicros: node.JoinTimeUnixMicros,
			}
		}
	}
	for _, shard := range message.Shards {
		r.mergeShard(shard, update)
	}
	for _, service := range message.Services {
		r.mergeService(service, update)
	}
	if r.hostName != "" {
		r.dropOutOfScope(update)
	}
	return update
}

// moveSplitServices moves each service to its shard in r.cluster. A new shard is out of scope until its record arrives.
func (r *records) moveSplitServices() {
	layout := naming.GetShardLayout(r.cluster)
	for _, source := range slices.Collect(maps.Values(r.shards)) {
		for key, version := range source.services {
			index := layout.FindShard(key)
			if r.shards[index] == nil {
				r.shards[index] = &shardState{services: map[string]recordVersion{}, latestRevision: source.latestRevision}
			}
			if target := r.shards[index]; target != source {
				target.services[key] = version
				delete(source.services, key)
			}
		}
	}
}

type namedRecord interface {
	GetName() string
	GetStoreRevision() int64
}

func mergeNamed[Record namedRecord](known map[string]Record, received []Record) (newer []Record) {
	for _, record := range received {
		if record.GetStoreRevision() > known[record.GetName()].GetStoreRevision() {
			known[record.GetName()] = record
			newer = append(newer, record)
		}
	}
	return newer
}

// mergeDomains returns the changed domains. It keeps no tombstone, since a router's feed never goes backward.
func (r *records) mergeDomains(message *clusterv1.FeedUpdate) []*clusterv1.DomainRecord {
	changed := mergeNamed(r.domains, message.Domains)
	if message.HasDomainNames {
		expired := maps.Clone(r.domains)
		for _, name := range message.DomainNames {
			delete(expired, name)
		}
		for name := range expired {
			delete(r.domains, name)
			changed = append(changed, &clusterv1.DomainRecord{Name: name, Deleted: true})
		}
	}
	for _, record := range changed {
		if r.domains[record.Name].GetDeleted() {
			delete(r.domains, record.Name)
		}
	}
	return changed
}

func (r *records) mergeShard(record *clusterv1.ShardRecord, update *Update) {
	shard := r.shards[record.Index]
	if shard == nil {
		shard = &shardState{services: map[string]recordVersion{}}
		r.shards[record.Index] = shard
	}
	shard.isInScope = slices.Contains(record.Replicas, r.hostName) || slices.Contains(record.Holders, r.hostName)
	if record.StoreRevision > shard.record.GetStoreRevision() {
		shard.record = record
		update.Shards = append(update.Shards, record)
	}
}

func (r *records) findShard(serviceKey string) *shardState {
	if r.cluster == nil {
		return nil
	}
	return r.shards[naming.GetShardLayout(r.cluster).FindShard(serviceKey)]
}

func (r *records) isInScope(serviceKey string) bool {
	shard := r.findShard(serviceKey)
	return shard != nil && shard.isInScope
}

func (r *records) mergeService(record *clusterv1.ServiceRecord, update *Update) {
	shard := r.findShard(record.Key)
	if shard != nil && record.StoreRevision > shard.services[record.Key].revision {
		shard.services[record.Key] = computeVersion(record)
		shard.latestRevision = max(shard.latestRevision, record.StoreRevision)
		update.Services = append(update.Services, record)
	}
}

// mergePushedService returns nil if record, which must be in scope, is the host's record after the call.
func (r *records) mergePushedService(record *clusterv1.ServiceRecord, update *Update) error {
	r.mergeService(record, update)
	if known := r.findShard(record.Key).services[record.Key]; known != computeVersion(record) {
		return fmt.Errorf("the pushed record of %s has store revision %d, and this host has another one with store revision %d", record.Key, record.StoreRevision, known.revision)
	}
	return nil
}

// dropOutOfScope keeps a pushed record until the feed has passed it. Otherwise a
// lagging feed could drop the shard, add it again and deliver an older record.
func (r *records) dropOutOfScope(update *Update) {
	for index, shard := range r.shards {
		if !shard.isInScope && shard.latestRevision <= r.revision {
			delete(r.shards, index)
			update.DroppedShards = append(update.DroppedShards, index)
			update.DroppedServices = slices.AppendSeq(update.DroppedServices, maps.Keys(shard.services))
		}
	}
}

// export returns every record except services, as a message that merge accepts.
func (r *records) export() *clusterv1.FeedUpdate {
	message := &clusterv1.FeedUpdate{
		StoreRevision: r.revision,
		Cluster:       r.cluster,
		Nodes:         slices.Collect(maps.Values(r.nodes)),
		Domains:       slices.Collect(maps.Values(r.domains)),
		Removals:      slices.Collect(maps.Values(r.removals)),
	}
	for _, shard := range r.shards {
		if shard.record != nil {
			message.Shards = append(message.Shards, shard.record)
		}
	}
	return message
}
