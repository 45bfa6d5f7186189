// Package store gives typed, transactional access to the controllers' etcd, and
// keeps an in-memory mirror of the tables that are read often.
//
// Reads of the mirror may lag. A caller that needs the latest state either calls
// Sync first, or makes its transaction conditional on what it read.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// SingletonKey is the only key of the tables Cluster, Witnesses and Recorders.
	SingletonKey = "singleton"
	// InitialFormatVersion identifies the keys and the encoding of a new cluster's records. See version.StoreFormat.
	InitialFormatVersion = 1
	// MaxOperationCount bounds the conditions, and the writes, of one transaction.
	MaxOperationCount = 4096

	// requestTimeout exceeds the time that an election takes.
	requestTimeout = 5 * time.Second
)

// Store is safe for concurrent use.
type Store struct {
	Cluster     *Table[*clusterv1.ClusterRecord]
	Witnesses   *Table[*clusterv1.WitnessRecord]
	Recorders   *Table[*clusterv1.RecorderRecord]
	FormerNodes *Table[*clusterv1.FormerNodeRecord]
	Nodes       *Table[*clusterv1.NodeRecord]
	Removals    *Table[*clusterv1.RemovalRecord]
	Shards      *Table[*clusterv1.ShardRecord]
	Services    *EncodedTable[*clusterv1.ServiceRecord]
	Domains     *Table[*clusterv1.DomainRecord]
	Artifacts   *Table[*controllerv1.ArtifactRecord]
	Bases       *Table[*controllerv1.BaseRecord]
	Projects    *Table[*controllerv1.ProjectRecord]
	Tokens      *Table[*controllerv1.TokenRecord]
	Usage       *EncodedTable[*controllerv1.UsageRecord]
	Controllers *Table[*controllerv1.ControllerRecord]

	UnverifiedStarts *Table[*controllerv1.UnverifiedStartRecord]
	LostDisks        *Table[*controllerv1.LostDiskRecord]

	ServiceEvents, NodeEvents EventTable

	Specs        *SpecTable
	Operations   *DiskTable[*controllerv1.OperationLog]
	UsageCursors *DiskTable[*controllerv1.UsageCursor]
	AcmeValues   *DiskTable[*controllerv1.AcmeRecord]
	AcmeLocks    *DiskTable[*controllerv1.LockRecord]

	DrainCancellations *DiskTable[*controllerv1.DrainCancellationRecord]

	client      *clientv3.Client
	commitSlots *semaphore.Weighted
	isLeader    func() bool
	mirrored    map[string]mirroredTable
	stopMirror  func()
	// corruptions holds the first checksum error of a read.
	corruptions chan error
	checkSpace  atomic.Pointer[func() error]

	// applyMutex is held while a batch of changes is applied and its observers run.
	applyMutex sync.Mutex

	// mutex guards the fields below and the records of every Table.
	mutex    sync.RWMutex
	revision int64
	// advanced is closed and replaced when revision changes.
	advanced chan struct{}
}

// Open loads the mirror and keeps it current until Close is called.
func Open(ctx context.Context, client *clientv3.Client, isLeader func() bool) (*Store, error) {
	s := &Store{commitSlots: semaphore.NewWeighted(maxConcurrentCommits), client: client, isLeader: isLeader, mirrored: map[string]mirroredTable{}, advanced: make(chan struct{})}
	s.corruptions = make(chan error, 1)
	s.defineTables()
	if err := s.loadMirror(ctx); err != nil {
		return nil, fmt.Errorf("load the store: %w", err)
	}
	mirrorContext, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { s.runMirror(mirrorContext) })
	s.stopMirror = func() { cancel(); group.Wait() }
	return s, nil
}

func (s *Store) defineTables() {
	s.Cluster = newTable[*clusterv1.ClusterRecord](s, "cluster")
	s.Witnesses = newTable[*clusterv1.WitnessRecord](s, "witnesses")
	s.Recorders = newTable[*clusterv1.RecorderRecord](s, "recorders")
	s.FormerNodes = newTable[*clusterv1.FormerNodeRecord](s, "former-nodes")
	s.Nodes = newTable[*clusterv1.NodeRecord](s, "nodes", "incarnation")
	s.Removals = newTable[*clusterv1.RemovalRecord](s, "removals")
	s.Shards = newTable[*clusterv1.ShardRecord](s, "shards", "epoch")
	s.Services = newEncodedTable[*clusterv1.ServiceRecord](s, "services", "generation", "create_revision")
	s.Domains = newTable[*clusterv1.DomainRecord](s, "domains")
	s.Artifacts = newTable[*controllerv1.ArtifactRecord](s, "artifacts")
	s.Bases = newTable[*controllerv1.BaseRecord](s, "bases")
	s.Projects = newTable[*controllerv1.ProjectRecord](s, "projects")
	s.Tokens = newTable[*controllerv1.TokenRecord](s, "tokens")
	s.Usage = newEncodedTable[*controllerv1.UsageRecord](s, "usage")
	s.Controllers = newTable[*controllerv1.ControllerRecord](s, "controllers")
	s.UnverifiedStarts = newTable[*controllerv1.UnverifiedStartRecord](s, "unverified-starts")
	s.LostDisks = newTable[*controllerv1.LostDiskRecord](s, "lost-disks")
	s.ServiceEvents = EventTable{newDiskTable[*controllerv1.EventRecord](s, "service-events-v1")}
	s.NodeEvents = EventTable{newDiskTable[*controllerv1.EventRecord](s, "node-events-v1")}
	s.Specs = &SpecTable{blocks: newDiskTable[*controllerv1.SpecBlock](s, "specs-v2"), unpacked: newDiskTable[*controllerv1.RevisionSpec](s, "specs")}
	s.Operations = newDiskTable[*controllerv1.OperationLog](s, "operations")
	s.UsageCursors = newDiskTable[*controllerv1.UsageCursor](s, "usage-cursors")
	s.DrainCancellations = newDiskTable[*controllerv1.DrainCancellationRecord](s, "drain-cancellations")
	s.AcmeValues = newDiskTable[*controllerv1.AcmeRecord](s, "acme-values")
	s.AcmeLocks = newDiskTable[*controllerv1.LockRecord](s, "acme-locks")
}

// Close stops the mirror. It does not close the client.
func (s *Store) Close() {
	s.stopMirror()
}

// IsLeader is a hint for running background work once. Two controllers can both
// see true for a short time, so every write must still be conditional.
func (s *Store) IsLeader() bool {
	return s.isLeader()
}

// Sync makes a linearizable read, which etcd batches across callers, and returns
// the store revision once the mirror has reached it.
func (s *Store) Sync(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := s.client.Get(ctx, s.Cluster.prefix, clientv3.WithCountOnly())
	for errors.Is(err, rpctypes.ErrLeaderChanged) {
		response, err = s.client.Get(ctx, s.Cluster.prefix, clientv3.WithCountOnly())
	}
	if err != nil {
		return 0, convertError(err)
	}
	return response.Header.Revision, cmp.Or(s.WaitForRevision(ctx, response.Header.Revision), s.checkRollback())
}

// GetRevision returns the store revision up to which the mirror and its observers are complete.
func (s *Store) GetRevision() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.revision
}

// WaitForRevision returns nil once GetRevision is at least revision.
func (s *Store) WaitForRevision(ctx context.Context, revision int64) error {
	for {
		s.mutex.RLock()
		current, advanced := s.revision, s.advanced
		s.mutex.RUnlock()
		if current >= revision {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return convertError(ctx.Err())
		}
	}
}

// View calls read while the mirror stays at revision and no observer runs, so
// state that observers maintain needs no other lock. read must not block.
func (s *Store) View(read func(revision int64)) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	read(s.GetRevision())
}

// FormatShardKey returns the key of a shard in the table Shards.
func FormatShardKey(index uint32) string {
	return strconv.FormatUint(uint64(index), 10)
}

// FormatSpecKey returns the key of a revision in the table Specs.
func FormatSpecKey(serviceKey string, revision uint64) string {
	return serviceKey + "/" + strconv.FormatUint(revision, 10)
}

// FormatArtifactKey returns the key of an artifact in the table Artifacts.
func FormatArtifactKey(project, digest string) string {
	return project + "/" + digest
}

// ListShardHosts returns the hosts that may admit requests for the services of shard, which may be nil.
func ListShardHosts(shard *clusterv1.ShardRecord) []string {
	return slices.Concat(shard.GetReplicas(), shard.GetHolders())
}

// IsInService reports whether the node of record, which may be nil, takes new work.
func IsInService(record *clusterv1.NodeRecord) bool {
	return record.GetState() == clusterv1.NodeState_NODE_STATE_ACTIVE && !record.Draining && record.Problem == ""
}

// FindShard returns the shard of a service, or nil if the shard is not placed.
func (s *Store) FindShard(serviceKey string) *clusterv1.ShardRecord {
	s.mutex.RLock() // A split must not come between the two reads.
	defer s.mutex.RUnlock()
	return s.Shards.records[FormatShardKey(naming.GetShardLayout(s.Cluster.records[SingletonKey]).FindShard(serviceKey))]
}
