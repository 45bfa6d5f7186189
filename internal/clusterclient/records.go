package clusterclient

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/naming"
)

// Update holds the records that are newer than those delivered before. Records are immutable.
type Update struct {
	// StoreRevision is the revision up to which the node is complete after this update.
	StoreRevision int64
	// Cluster and Witnesses are nil when unchanged.
	Cluster   *clusterv1.ClusterRecord
	Witnesses *clusterv1.WitnessRecord
	Nodes     []*clusterv1.NodeRecord
	Shards    []*clusterv1.ShardRecord
	Services  []*clusterv1.ServiceRecord
	Domains   []*clusterv1.DomainRecord
	// DroppedShards and DroppedServices have left a host's scope and get no further
	// updates. Apply them last.
	DroppedShards   []uint32
	DroppedServices []string
}

func (u *Update) isEmpty() bool {
	recordCount := len(u.Nodes) + len(u.Shards) + len(u.Services) + len(u.Domains) + len(u.DroppedShards) + len(u.DroppedServices)
	return recordCount == 0 && u.Cluster == nil && u.Witnesses == nil
}

// records is a node's copy of its feed. It performs no I/O and no locking.
type records struct {
	// hostName is empty in a router, whose scope has every shard.
	hostName  string
	revision  int64
	cluster   *clusterv1.ClusterRecord
	witnesses *clusterv1.WitnessRecord
	nodes     map[string]*clusterv1.NodeRecord
	domains   map[string]*clusterv1.DomainRecord
	shards    map[uint32]*shardState
}

type shardState struct {
	record *clusterv1.ShardRecord
	// isReplicated is false when the host only holds single services of the shard.
	isReplicated bool
	services     map[string]serviceState
}

// serviceState omits the record, which the host keeps in its own form.
type serviceState struct {
	storeRevision int64
	isHeld        bool
}

func newRecords(hostName string) *records {
	return &records{
		hostName: hostName,
		nodes:    map[string]*clusterv1.NodeRecord{},
		domains:  map[string]*clusterv1.DomainRecord{},
		shards:   map[uint32]*shardState{},
	}
}

// merge applies a complete message. isFirst marks the first one of a stream.
func (r *records) merge(message *clusterv1.FeedUpdate, isFirst bool) *Update {
	update := &Update{StoreRevision: message.StoreRevision}
	r.revision = message.StoreRevision
	if r.cluster != nil && message.Cluster != nil && r.cluster.ClusterId != message.Cluster.ClusterId {
		r.resetHistory(message, update)
	}
	if isFirst && r.hostName != "" {
		r.clearScope()
	}
	if message.Cluster.GetStoreRevision() > r.cluster.GetStoreRevision() {
		r.cluster, update.Cluster = message.Cluster, message.Cluster
	}
	if message.Witnesses.GetStoreRevision() > r.witnesses.GetStoreRevision() {
		r.witnesses, update.Witnesses = message.Witnesses, message.Witnesses
	}
	update.Nodes = append(update.Nodes, mergeNamed(r.nodes, message.Nodes)...)
	update.Domains = append(update.Domains, mergeNamed(r.domains, message.Domains)...)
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

func (r *records) mergeShard(record *clusterv1.ShardRecord, update *Update) {
	shard := r.shards[record.Index]
	if shard == nil {
		shard = &shardState{}
		r.shards[record.Index] = shard
	}
	shard.isReplicated = slices.Contains(record.Replicas, r.hostName) || slices.Contains(record.FormerReplicas, r.hostName)
	if record.StoreRevision > shard.record.GetStoreRevision() {
		shard.record = record
		update.Shards = append(update.Shards, record)
	}
}

func (r *records) findShard(serviceKey string) *shardState {
	if r.cluster == nil {
		return nil
	}
	return r.shards[naming.ComputeShard(serviceKey, r.cluster.ShardCount)]
}

func (r *records) isInScope(serviceKey string) bool {
	shard := r.findShard(serviceKey)
	return shard != nil && (shard.isReplicated || shard.services[serviceKey].isHeld)
}

func (r *records) mergeService(record *clusterv1.ServiceRecord, update *Update) {
	shard := r.findShard(record.Key)
	if shard == nil || record.StoreRevision < shard.services[record.Key].storeRevision {
		return
	}
	if record.StoreRevision > shard.services[record.Key].storeRevision {
		update.Services = append(update.Services, record)
	}
	if shard.services == nil {
		shard.services = map[string]serviceState{}
	}
	shard.services[record.Key] = serviceState{record.StoreRevision, slices.Contains(record.Holders, r.hostName)}
}

// clearScope prepares for a message that lists a host's whole scope.
func (r *records) clearScope() {
	for _, shard := range r.shards {
		shard.isReplicated = false
		for key, service := range shard.services {
			if service.storeRevision <= r.revision {
				shard.services[key] = serviceState{storeRevision: service.storeRevision}
			}
		}
	}
}

// dropOutOfScope keeps a pushed record until the feed has passed it. Otherwise a
// lagging feed could drop the shard, add it again and deliver an older record.
func (r *records) dropOutOfScope(update *Update) {
	for index, shard := range r.shards {
		if shard.isReplicated {
			continue
		}
		for key, service := range shard.services {
			if !service.isHeld && service.storeRevision <= r.revision {
				delete(shard.services, key)
				update.DroppedServices = append(update.DroppedServices, key)
			}
		}
		if len(shard.services) == 0 {
			delete(r.shards, index)
			update.DroppedShards = append(update.DroppedShards, index)
		}
	}
}

// resetHistory prepares for the complete message of a store that was restored from
// a backup. Records that the backup lacks become tombstones in update.
func (r *records) resetHistory(message *clusterv1.FeedUpdate, update *Update) {
	for _, record := range message.Nodes {
		delete(r.nodes, record.Name)
	}
	for _, record := range r.nodes {
		removed := proto.CloneOf(record)
		removed.State, removed.StoreRevision = clusterv1.NodeState_NODE_STATE_REMOVED, r.revision
		update.Nodes = append(update.Nodes, removed)
	}
	for _, record := range message.Domains {
		delete(r.domains, record.Name)
	}
	for name := range r.domains {
		update.Domains = append(update.Domains, &clusterv1.DomainRecord{StoreRevision: r.revision, Name: name, Deleted: true})
	}
	clear(r.nodes)
	clear(r.domains)
	r.cluster, r.witnesses = nil, nil
	for _, shard := range r.shards {
		shard.record = nil
		for key := range shard.services {
			shard.services[key] = serviceState{}
		}
	}
}

// export returns every record except services, as a message that merge accepts.
func (r *records) export() *clusterv1.FeedUpdate {
	message := &clusterv1.FeedUpdate{
		StoreRevision: r.revision,
		Cluster:       r.cluster,
		Witnesses:     r.witnesses,
		Nodes:         slices.Collect(maps.Values(r.nodes)),
		Domains:       slices.Collect(maps.Values(r.domains)),
	}
	for _, shard := range r.shards {
		if shard.record != nil {
			message.Shards = append(message.Shards, shard.record)
		}
	}
	return message
}
