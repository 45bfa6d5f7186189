package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
)

const (
	// HeartbeatInterval is the longest time between two messages of a feed.
	HeartbeatInterval = 2 * time.Second

	silenceTimeout    = 5 * time.Second
	maxSilenceTimeout = time.Minute
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond
	// progressRequestDelay is how long WaitForRevision waits before it requests a heartbeat.
	progressRequestDelay = 25 * time.Millisecond
)

// ErrClusterReplaced means that the controllers now serve another store, such as
// one restored from a backup. Its epochs and generations are not comparable with
// those that the node has seen, so the node must restart.
var ErrClusterReplaced = errors.New("the controllers' store was replaced; restart this node")

var errSilent = errors.New("the controller sent no heartbeat")

// FollowerConfig configures a Follower.
type FollowerConfig struct {
	// HostName is the node's name on a host, and empty on a router.
	HostName string
	// CachePath, if set, is a file that keeps all records except services across
	// restarts. Run delivers its content before it contacts a controller.
	// NewFollower binds the process to its cluster.
	CachePath string
	// Apply receives each non-empty update. Calls do not overlap. It may call the
	// Follower's getters, but no method that takes a context.
	Apply func(*Update)
	// ObserveMessage, if set, receives each complete message before Apply. It must not block.
	ObserveMessage func(*clusterv1.FeedUpdate)
	// ListWitnesses, if set, returns the names in the host's witness set.
	ListWitnesses func() []string
}

// Follower maintains a node's copy of its feed.
type Follower struct {
	client *Client
	config FollowerConfig
	// streamController serves the current stream. It is nil before the first one.
	streamController atomic.Pointer[clusterv1connect.ClusterServiceClient]
	cacheDirty       chan struct{}
	// cached is the content of config.CachePath until Run has delivered it.
	cached *clusterv1.FeedUpdate

	// applyMutex is held from the merge of an update until config.Apply has returned.
	applyMutex sync.Mutex

	mutex   sync.RWMutex
	records *records
	// appliedRevision stays zero until a controller has answered.
	appliedRevision int64
	// advanced is closed and replaced when appliedRevision changes.
	advanced chan struct{}
}

// NewFollower returns a follower that is empty until Run is called.
func NewFollower(client *Client, config FollowerConfig) *Follower {
	f := &Follower{
		client:     client,
		config:     config,
		cacheDirty: make(chan struct{}, 1),
		records:    newRecords(config.HostName),
		advanced:   make(chan struct{}),
	}
	if config.CachePath != "" {
		f.loadCache()
	}
	return f
}

// Run follows the feed, with failover between controllers, and returns nil when ctx
// ends. After an error, the node must exit.
func (f *Follower) Run(ctx context.Context) error {
	err := f.followControllers(ctx)
	if errors.Is(err, ErrClusterReplaced) && f.config.CachePath != "" {
		return errors.Join(err, os.RemoveAll(f.config.CachePath))
	}
	return err
}

func (f *Follower) followControllers(ctx context.Context) error {
	if f.client.countControllers() == 0 {
		return errNoControllers
	}
	var cacheWriter sync.WaitGroup
	defer cacheWriter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if f.cached != nil {
		f.applyMessage(f.cached, true)
		f.cached = nil
	}
	if f.config.CachePath != "" {
		cacheWriter.Go(func() { f.writeCacheOnChange(ctx) })
	}
	delay, timeout := minReconnectDelay, silenceTimeout
	for {
		cursor := f.client.cursor.Load()
		controller := f.client.getController(cursor)
		f.streamController.Store(&controller)
		hasApplied, err := f.followStream(ctx, controller, timeout)
		if errors.Is(err, ErrClusterReplaced) {
			return errors.Join(err, f.reportFormerNodes(ctx, controller))
		}
		f.client.skipController(cursor)
		if hasApplied && ctx.Err() == nil {
			slog.Info("feed interrupted; trying the next controller", "error", err)
			delay, timeout = minReconnectDelay, silenceTimeout
		} else if errors.Is(err, errSilent) {
			// When every node connects at once, the first update is late, and a fixed
			// timeout would discard the controllers' work again and again.
			timeout = min(2*timeout, maxSilenceTimeout)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay/2 + rand.N(delay)):
			delay = min(delay*5/4, maxReconnectDelay)
		}
	}
}

func (f *Follower) followStream(ctx context.Context, controller clusterv1connect.ClusterServiceClient, timeout time.Duration) (hasApplied bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(timeout, func() { cancel(errSilent) })
	defer silence.Stop()

	f.mutex.RLock()
	request := &clusterv1.WatchFeedRequest{AfterRevision: f.records.revision, ClusterId: f.records.cluster.GetClusterId()}
	if f.config.HostName != "" {
		request.KnownNodes = slices.Collect(maps.Keys(f.records.nodes))
	}
	f.mutex.RUnlock()
	stream, err := controller.WatchFeed(ctx, connect.NewRequest(request))
	if err != nil {
		return false, errors.Join(context.Cause(ctx), err)
	}
	defer stream.Close()
	var message *clusterv1.FeedUpdate
	for stream.Receive() {
		silence.Stop()
		if message == nil {
			message = stream.Msg()
		} else {
			proto.Merge(message, stream.Msg())
		}
		if len(message.Controllers) > 0 {
			f.client.learnControllers(message.Controllers)
		}
		if !f.client.list.BindCluster(message.Cluster.GetClusterId()) {
			return false, ErrClusterReplaced
		}
		if message.StoreRevision != 0 {
			if f.config.ObserveMessage != nil {
				f.config.ObserveMessage(message)
			}
			f.applyMessage(message, !hasApplied)
			f.publishRevision(message.StoreRevision)
			f.client.feedHistory.recordMessage(f.GetCluster().GetClusterId(), time.Now())
			message, hasApplied, timeout = nil, true, silenceTimeout
		}
		silence.Reset(timeout)
	}
	return hasApplied, errors.Join(context.Cause(ctx), stream.Err())
}

func (f *Follower) applyMessage(message *clusterv1.FeedUpdate, isFirst bool) {
	for _, removal := range message.Removals {
		f.client.identity.RevokePeer(removal.Name, removal.LastJoinTimeUnixMicros)
	}
	f.applyUpdate(func() *Update { return f.records.merge(message, isFirst) })
}

func (f *Follower) applyUpdate(mergeLocked func() *Update) {
	f.applyMutex.Lock()
	defer f.applyMutex.Unlock()
	f.mutex.Lock()
	update := mergeLocked()
	f.mutex.Unlock()
	if update.isEmpty() {
		return
	}
	select {
	case f.cacheDirty <- struct{}{}:
	default:
	}
	if f.config.Apply != nil {
		f.config.Apply(update)
	}
}

func (f *Follower) publishRevision(revision int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.appliedRevision = revision
	close(f.advanced)
	f.advanced = make(chan struct{})
}

// ApplyService delivers a record that a controller of the cluster clusterID pushed ahead of
// the feed. It returns nil once Apply has returned for this record, or if the host does
// not serve it. If the host has a newer one, the controller must push that instead.
func (f *Follower) ApplyService(ctx context.Context, clusterID string, record *clusterv1.ServiceRecord) error {
	if f.GetCluster() == nil {
		if err := f.WaitForRevision(ctx, 1); err != nil {
			return err
		}
	}
	if ownID := f.GetCluster().ClusterId; clusterID != ownID {
		return fmt.Errorf("cluster_id %q differs from this host's %q", clusterID, ownID)
	}
	var isInScope bool
	var err error
	f.applyUpdate(func() *Update {
		update := &Update{StoreRevision: f.records.revision}
		if isInScope = f.records.isInScope(record.GetKey()); isInScope {
			err = f.records.mergePushedService(record, update)
		}
		return update
	})
	if isInScope {
		return err
	}
	// The shard is still on its way through the feed, possibly with an older record.
	return f.WaitForRevision(ctx, record.GetStoreRevision())
}

// WaitForRevision returns nil once Apply has returned for every record in scope up to revision.
func (f *Follower) WaitForRevision(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	progressDue := time.After(progressRequestDelay)
	for {
		f.mutex.RLock()
		appliedRevision, advanced := f.appliedRevision, f.advanced
		f.mutex.RUnlock()
		if appliedRevision >= revision {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for store revision %d at revision %d: %w", revision, appliedRevision, ctx.Err())
		case <-advanced:
		case <-progressDue:
			go f.requestProgress(ctx)
		}
	}
}

// requestProgress is needed because a write outside the node's scope causes no
// message. If it fails, the periodic heartbeat reports the progress.
func (f *Follower) requestProgress(ctx context.Context) {
	if controller := f.streamController.Load(); controller != nil {
		_, _ = (*controller).GetStoreRevision(ctx, connect.NewRequest(&clusterv1.GetStoreRevisionRequest{}))
	}
}

// Sync returns nil once every write that was committed before the call has been applied.
func (f *Follower) Sync(ctx context.Context) error {
	response, err := Invoke(ctx, f.client, clusterv1connect.ClusterServiceClient.GetStoreRevision, &clusterv1.GetStoreRevisionRequest{})
	if err != nil {
		return err
	}
	return f.WaitForRevision(ctx, response.StoreRevision)
}

// GetRevision returns the store revision that has been applied, or zero before a controller has answered.
func (f *Follower) GetRevision() int64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.appliedRevision
}

// GetCluster returns nil before the first update.
func (f *Follower) GetCluster() *clusterv1.ClusterRecord {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.records.cluster
}

// GetNode returns nil for a node that is unknown or not in scope.
func (f *Follower) GetNode(name string) *clusterv1.NodeRecord {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.records.nodes[name]
}

// GetShard returns nil for a shard that is not placed or not in scope.
func (f *Follower) GetShard(index uint32) *clusterv1.ShardRecord {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if shard := f.records.shards[index]; shard != nil {
		return shard.record
	}
	return nil
}

// GetDomain returns nil for an unknown or deleted custom domain.
func (f *Follower) GetDomain(name string) *clusterv1.DomainRecord {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.records.domains[name]
}
