// Package feed fans the store's changes out to hosts and routers. The work for one
// change is proportional to the number of nodes that receive it.
package feed

import (
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// Hub routes records to the streams that this controller serves.
type Hub struct {
	store      *store.Store
	openDomain func(*clusterv1.DomainRecord) *clusterv1.DomainRecord
	// listControllers returns the controllers' cluster addresses in a stable order. It must not block.
	listControllers func() []string

	// The remaining fields are accessed only by observers and inside store.View.
	controllers []string
	layout      naming.ShardLayout
	directory   *directory
	addresses   map[string]*clusterv1.NodeAddresses
	hosts       map[string]*subscriber
	routers     map[string]*subscriber
	// shards advances with each observed change, whereas the store's table advances by batches.
	shards             map[uint32]*clusterv1.ShardRecord
	shardsByHost       map[string]map[uint32]struct{}
	serviceKeysByShard map[uint32][]string
	domains            map[string]*clusterv1.DomainRecord
	removals           map[string]*clusterv1.RemovalRecord
}

// NewHub needs a store that has its cluster record. openDomain returns the form of a domain that routers receive.
func NewHub(s *store.Store, openDomain func(*clusterv1.DomainRecord) *clusterv1.DomainRecord, listControllers func() []string) *Hub {
	layout := naming.GetShardLayout(s.Cluster.Get(store.SingletonKey))
	h := &Hub{
		store:              s,
		layout:             layout,
		openDomain:         openDomain,
		listControllers:    listControllers,
		controllers:        listControllers(),
		directory:          newDirectory(layout),
		addresses:          map[string]*clusterv1.NodeAddresses{},
		hosts:              map[string]*subscriber{},
		routers:            map[string]*subscriber{},
		shards:             map[uint32]*clusterv1.ShardRecord{},
		shardsByHost:       map[string]map[uint32]struct{}{},
		serviceKeysByShard: map[uint32][]string{},
		domains:            map[string]*clusterv1.DomainRecord{},
		removals:           map[string]*clusterv1.RemovalRecord{},
	}
	s.Cluster.Observe(func(string, *clusterv1.ClusterRecord, *clusterv1.ClusterRecord) { h.updateLayout() })
	s.Shards.Observe(h.observeShard)
	s.Services.Observe(h.observeService)
	s.Domains.Observe(h.observeDomain)
	s.Controllers.Observe(func(string, *controllerv1.ControllerRecord, *controllerv1.ControllerRecord) { h.announceControllers() })
	s.Removals.Observe(h.observeRemoval)
	s.Nodes.Observe(func(name string, _, record *clusterv1.NodeRecord) {
		if record == nil { // Every node that can still connect has seen the removal, or never knew the node.
			h.directory.deleteRecord(name)
			delete(h.addresses, name)
			return
		}
		h.directory.publishRecord(record, h.hosts)
		h.publishAddresses(record)
		for _, target := range h.routers {
			enqueue(target, &target.pending.Nodes, record)
		}
	})
	return h
}

func (h *Hub) forEachSubscriber(visit func(*subscriber)) {
	for _, target := range h.hosts {
		visit(target)
	}
	for _, target := range h.routers {
		visit(target)
	}
}

func (h *Hub) getSubscribers(role pki.Role) map[string]*subscriber {
	if role == pki.RoleHost {
		return h.hosts
	}
	return h.routers
}

// updateLayout follows a split. Each observer that depends on the layout calls it first,
// because the tables of one batch are observed in any order.
func (h *Hub) updateLayout() {
	cluster, previous := h.store.Cluster.Get(store.SingletonKey), h.layout
	if cluster.ShardCount == previous.Count {
		return
	}
	h.layout = naming.GetShardLayout(cluster)
	for sourceIndex := range previous.Count {
		if previous.IsSplitIn(h.layout, sourceIndex) {
			keys := h.serviceKeysByShard[sourceIndex]
			delete(h.serviceKeysByShard, sourceIndex)
			for _, key := range keys {
				index := h.layout.FindShard(key)
				h.serviceKeysByShard[index] = append(h.serviceKeysByShard[index], key)
			}
		}
	}
	h.directory.updateGroups(h.layout, h.hosts)
	h.forEachSubscriber(func(target *subscriber) {
		target.pending.Cluster = cluster
		target.notify()
	})
}

func (h *Hub) observeShard(_ string, previous, record *clusterv1.ShardRecord) {
	h.updateLayout()
	if len(record.LeaveTimesUnixMillis) > 0 {
		record = proto.CloneOf(record)
		record.LeaveTimesUnixMillis = nil
	}
	h.shards[record.Index] = record
	for _, target := range h.routers {
		enqueue(target, &target.pending.Shards, record)
	}
	previousHosts, hosts := store.ListShardHosts(previous), store.ListShardHosts(record)
	for _, host := range previousHosts {
		if !slices.Contains(hosts, host) {
			delete(h.shardsByHost[host], record.Index)
		}
		if target := h.hosts[host]; target != nil {
			enqueue(target, &target.pending.Shards, record)
		}
	}
	for _, host := range hosts {
		putNested(h.shardsByHost, host, record.Index, struct{}{})
		if target := h.hosts[host]; target != nil && slices.Contains(previousHosts, host) {
			h.directory.followNodes(target, hosts...)
		} else if target != nil {
			h.sendWholeShard(target, record.Index)
		}
	}
}

func (h *Hub) observeService(key string, previous, record encodedService) {
	h.updateLayout()
	index := h.layout.FindShard(key)
	if previous.GetStoreRevision() == 0 {
		h.serviceKeysByShard[index] = append(h.serviceKeysByShard[index], key)
	}
	for _, host := range store.ListShardHosts(h.shards[index]) {
		if target := h.hosts[host]; target != nil {
			enqueue(target, &target.pendingServices, record)
		}
	}
	h.publishExpiringRevisions(record)
}

func (h *Hub) observeDomain(name string, previous, record *clusterv1.DomainRecord) {
	if record != nil {
		record = h.openDomain(record)
		h.domains[name] = record
	} else {
		delete(h.domains, name)
		if previous.Deleted {
			return
		}
		// A reload of the mirror has skipped the tombstone.
		record = &clusterv1.DomainRecord{StoreRevision: previous.StoreRevision + 1, Name: name, Deleted: true}
	}
	for _, target := range h.routers {
		enqueue(target, &target.pending.Domains, record)
	}
}

func (h *Hub) observeRemoval(name string, _, record *clusterv1.RemovalRecord) {
	if record == nil {
		delete(h.removals, name)
		return
	}
	h.removals[name] = record
	h.forEachSubscriber(func(target *subscriber) {
		if h.store.IsRemoved(target.caller.Name, target.caller.JoinTime) {
			target.cancel(connect.NewError(connect.CodePermissionDenied, node.ErrRemoved))
		} else {
			enqueue(target, &target.pending.Removals, record)
		}
	})
}

func (h *Hub) sendWholeShard(target *subscriber, index uint32) {
	h.directory.followNodes(target, store.ListShardHosts(h.shards[index])...)
	target.pending.Shards = append(target.pending.Shards, h.shards[index])
	for _, key := range h.serviceKeysByShard[index] {
		target.pendingServices = append(target.pendingServices, h.store.Services.GetEncoded(key))
	}
	target.notify()
}

// sendFirstUpdate needs no history of changes, because deleted services and nodes leave tombstones, and it names every domain.
func (h *Hub) sendFirstUpdate(target *subscriber, caller pki.Peer, request *clusterv1.WatchFeedRequest) {
	update := &clusterv1.FeedUpdate{Cluster: h.store.Cluster.Get(store.SingletonKey), Controllers: h.controllers}
	target.pending = update
	afterRevision := request.AfterRevision
	if request.ClusterId != update.Cluster.ClusterId {
		afterRevision = 0
	}
	update.Removals = slices.Collect(maps.Values(h.removals)) // The table of an upgraded router has none.
	if caller.Role == pki.RoleHost {
		update.NodeAddresses = slices.Collect(maps.Values(h.addresses))
		h.directory.followNodes(target, slices.Concat(request.KnownNodes, h.directory.groups[h.directory.computeGroup(caller.Name)])...)
		for index := range h.shardsByHost[caller.Name] {
			h.sendWholeShard(target, index)
		}
		return
	}
	update.Nodes = selectNewer(h.directory.records, afterRevision)
	update.Shards = selectNewer(h.shards, afterRevision)
	update.Domains = selectNewer(h.domains, afterRevision)
	update.HasDomainNames, update.DomainNames = true, slices.Collect(maps.Keys(h.domains))
}

func selectNewer[Key comparable, T store.Record](records map[Key]T, afterRevision int64) (newer []T) {
	for _, record := range records {
		if record.GetStoreRevision() > afterRevision {
			newer = append(newer, record)
		}
	}
	return newer
}
