package sim

import (
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/placement"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/model/naming"
)

// store models etcd as one linearizable machine. Without power it has lost its quorum.
type store struct {
	*machine
	current *storeState
}

// storeState is the immutable content of the store at one revision.
type storeState struct {
	revision  int64
	nodes     []*membership.Record
	witnesses membership.WitnessRecord
	layout    naming.ShardLayout
	shards    []shardRecord
	// services is indexed like cluster.services.
	services []*clusterv1.ServiceRecord
}

type shardRecord struct {
	placement.Shard
	revision, epoch int64
	spreads         []escrow.Spread
}

func (s *shardRecord) listMembers() []string { return slices.Concat(s.Replicas, s.Holders) }

func (s *shardRecord) hasMember(name string) bool {
	return slices.Contains(s.Replicas, name) || slices.Contains(s.Holders, name)
}

// listServiceHosts models store.ListServiceHosts.
func (s *shardRecord) listServiceHosts(key string) []string {
	names, ownNames := s.listMembers(), []string(nil)
	for _, spread := range s.spreads {
		names = removeNames(names, spread.Holders...)
		if spread.Service == key {
			ownNames = spread.Holders
		}
	}
	return append(names, ownNames...)
}

func newStore(c *cluster) *store {
	s := &store{machine: c.addMachine("store"), current: newEmptyState(c.shardCount)}
	s.startProcess()
	return s
}

func newEmptyState(shardCount uint32) *storeState {
	state := &storeState{layout: naming.ShardLayout{InitialCount: shardCount, Count: shardCount}, shards: make([]shardRecord, shardCount)}
	for index := range shardCount {
		state.shards[index].Index = index
	}
	return state
}

var unregisteredNode = &membership.Record{}

func (s *storeState) findNode(name string) *membership.Record {
	for _, record := range s.nodes {
		if record.Name == name {
			return record
		}
	}
	return unregisteredNode
}

func (s *shardRecord) convert() escrow.Shard {
	return escrow.Shard{
		Index: s.Index, Version: s.revision, Epoch: s.epoch, Home: s.Home, Standby: s.Standby, Replicas: s.Replicas, Holders: s.Holders, Spreads: s.spreads,
	}
}

func (s *storeState) findShard(key string) *shardRecord {
	return &s.shards[s.layout.FindShard(key)]
}

// commit applies write to a copy of the state. write must clone the slices that it changes.
func (s *store) commit(write func(next *storeState)) {
	next := *s.current
	next.revision++
	write(&next)
	s.current = &next
	for _, controller := range s.cluster.controllers {
		controller.schedule(s.cluster.drawDuration(2*time.Millisecond), controller.followStore)
	}
}

// swapNode writes record if the stored one is still at record.Revision.
func (s *store) swapNode(record membership.Record) {
	previous := s.current.findNode(record.Name)
	if previous.Revision != record.Revision {
		return
	}
	s.commit(func(next *storeState) {
		record = record.AssignRevision(next.revision)
		next.nodes = slices.Clone(next.nodes)
		if index := slices.Index(next.nodes, previous); index >= 0 {
			next.nodes[index] = &record
		} else {
			next.nodes = append(next.nodes, &record)
		}
	})
	c := s.cluster
	c.logf("store %d: %s %v incarnation=%d draining=%v open=%v,%v", record.Revision, record.ClusterAddress, record.State,
		record.Incarnation, record.IsDraining(), record.OpenRequestsKnown, record.OpenRequests)
	if record.State == membership.Fenced && previous.State != membership.Fenced {
		c.statistics[FenceCount]++
	}
	for _, host := range c.hosts {
		c.checkHost(host)
	}
}

// swapShard writes shard if the stored record is still at revision.
func (s *store) swapShard(shard placement.Shard, spreads []escrow.Spread, revision int64) {
	previous := s.current.shards[shard.Index]
	if previous.revision != revision {
		return
	}
	s.commit(func(next *storeState) {
		record := shardRecord{Shard: shard, revision: next.revision, epoch: previous.epoch}
		for _, spread := range spreads { // As in store.SetSpreads.
			spread.Holders = slices.DeleteFunc(slices.Clone(spread.Holders), func(name string) bool { return !slices.Contains(shard.Holders, name) })
			spread.ReadyHosts = slices.DeleteFunc(slices.Clone(spread.ReadyHosts), func(name string) bool { return !record.hasMember(name) })
			record.spreads = append(record.spreads, spread)
		}
		if shard.Home != previous.Home {
			record.epoch = next.revision
			if previous.Home != "" {
				s.cluster.statistics[HomeMoveCount]++
			}
		}
		next.shards = slices.Clone(next.shards)
		next.shards[shard.Index] = record
		s.cluster.logf("store %d: shard %+v", next.revision, record)
	})
}
