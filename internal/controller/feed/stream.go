package feed

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
)

const (
	// maxPendingCount bounds the changes queued for a node that does not read. Its
	// stream then ends, and the next one starts from the current state.
	maxPendingCount   = 100_000
	recordsPerMessage = 2000
	// domainsPerMessage is lower because a domain may carry 32 KiB of certificates.
	domainsPerMessage = 100
	// sendIntervalPerSubscriber bounds a controller to 20,000 messages a second. When
	// thousands of nodes register at once, each message then carries many records.
	sendIntervalPerSubscriber = 50 * time.Microsecond

	quorumCheckInterval = 500 * time.Millisecond
	// quorumTimeout exceeds the time of an election.
	quorumTimeout = 3 * time.Second
)

type encodedService = store.EncodedRecord[*clusterv1.ServiceRecord]

// subscriber is one stream. Its fields are guarded like the Hub's maps.
type subscriber struct {
	caller  pki.Peer
	pending *clusterv1.FeedUpdate
	// pendingServices become pending.Services outside store.View, so that streams decode in parallel.
	pendingServices []encodedService
	pendingCount    int
	followedNodes   []string
	hasPending      chan struct{}
	cancel          context.CancelCauseFunc
}

func (s *subscriber) notify() {
	select {
	case s.hasPending <- struct{}{}:
	default:
	}
}

// enqueue appends record to list, which is a field of target.pending.
func enqueue[T any](target *subscriber, list *[]T, record T) {
	if target.pendingCount++; target.pendingCount > maxPendingCount {
		target.cancel(rpcerror.NewUnavailable("the node is more than %d changes behind", maxPendingCount))
		return
	}
	*list = append(*list, record)
	target.notify()
}

// Serve sends the feed of caller, which is a host or a router, until ctx ends or the stream fails.
func (h *Hub) Serve(ctx context.Context, caller pki.Peer, request *clusterv1.WatchFeedRequest, send func(*clusterv1.FeedUpdate) error) error {
	// The node may come from a controller whose mirror was ahead of this one.
	revision, err := h.store.Sync(ctx)
	if err != nil {
		return err
	}
	// Only restore and recover may rewind a feed, and both change the cluster ID.
	if request.AfterRevision > revision && request.ClusterId == h.store.Cluster.Get(store.SingletonKey).ClusterId {
		evidence := fmt.Sprintf("node %q had seen store revision %d when the store was at %d", caller.Name, request.AfterRevision, revision)
		return cmp.Or(h.store.MarkRolledBack(ctx, evidence), rpcerror.NewUnavailable("%s", evidence))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream := &subscriber{caller: caller, hasPending: make(chan struct{}, 1), cancel: cancel}
	subscribers := h.getSubscribers(caller.Role)
	h.store.View(func(int64) {
		if previous := subscribers[caller.Name]; previous != nil {
			previous.cancel(rpcerror.NewUnavailable("node %q opened another feed", caller.Name))
		}
		subscribers[caller.Name] = stream
		h.sendFirstUpdate(stream, caller, request)
	})
	defer h.store.View(func(int64) {
		h.directory.removeFollower(stream)
		if subscribers[caller.Name] == stream {
			delete(subscribers, caller.Name)
		}
	})
	return h.sendUpdates(ctx, stream, send)
}

func (h *Hub) sendUpdates(ctx context.Context, stream *subscriber, send func(*clusterv1.FeedUpdate) error) error {
	for {
		var update *clusterv1.FeedUpdate
		var services []encodedService
		var subscriberCount int
		h.store.View(func(revision int64) {
			update, stream.pending, stream.pendingCount = stream.pending, &clusterv1.FeedUpdate{}, 0
			services, stream.pendingServices = stream.pendingServices, nil
			update.StoreRevision = revision
			subscriberCount = len(h.hosts) + len(h.routers)
		})
		// The update of a cancelled stream may lack records.
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		for _, service := range services {
			update.Services = append(update.Services, service.Decode())
		}
		for _, message := range splitUpdate(update) {
			if err := send(message); err != nil {
				return err
			}
		}
		time.Sleep(time.Duration(subscriberCount) * sendIntervalPerSubscriber)
		select {
		case <-ctx.Done():
		case <-stream.hasPending:
		case <-time.After(clusterclient.HeartbeatInterval):
		}
	}
}

// splitUpdate bounds the size of a message, so that a large update does not look like silence.
func splitUpdate(update *clusterv1.FeedUpdate) []*clusterv1.FeedUpdate {
	var messages []*clusterv1.FeedUpdate
	if len(update.Services) > recordsPerMessage || len(update.Domains) > domainsPerMessage {
		for services := range slices.Chunk(update.Services, recordsPerMessage) {
			messages = append(messages, &clusterv1.FeedUpdate{Services: services})
		}
		for domains := range slices.Chunk(update.Domains, domainsPerMessage) {
			messages = append(messages, &clusterv1.FeedUpdate{Domains: domains})
		}
		update.Services, update.Domains = nil, nil
	}
	if len(update.DomainNames) > recordsPerMessage {
		for names := range slices.Chunk(update.DomainNames, recordsPerMessage) {
			messages = append(messages, &clusterv1.FeedUpdate{DomainNames: names})
		}
		update.DomainNames = nil
	}
	return append(messages, update)
}

// ReportProgress makes the stream of caller, if this controller serves it, send the current revision.
func (h *Hub) ReportProgress(caller pki.Peer) {
	h.store.View(func(int64) {
		if stream := h.getSubscribers(caller.Role)[caller.Name]; stream != nil {
			stream.notify()
		}
	})
}

// Run ends all streams whenever this controller loses the quorum, so that their
// nodes move to a controller that sees new writes. It returns nil when ctx ends.
func (h *Hub) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(quorumCheckInterval):
		}
		h.store.View(func(int64) { h.announceControllers() }) // A removal writes no record.
		syncContext, cancel := context.WithTimeout(ctx, quorumTimeout)
		// Sync ignores its deadline while a commit to a frozen disk holds etcd's lock.
		watchdog := time.AfterFunc(quorumTimeout, func() { h.endStreams(rpcerror.NewUnavailable("%w", store.ErrUnavailable)) })
		_, err := h.store.Sync(syncContext)
		watchdog.Stop()
		cancel()
		if err != nil {
			h.endStreams(err)
		}
	}
}

func (h *Hub) endStreams(cause error) {
	h.store.View(func(int64) { h.forEachSubscriber(func(stream *subscriber) { stream.cancel(cause) }) })
}

// announceControllers must be called by an observer or inside store.View.
func (h *Hub) announceControllers() {
	if addresses := h.listControllers(); !slices.Equal(addresses, h.controllers) {
		h.controllers = addresses
		h.forEachSubscriber(func(stream *subscriber) {
			stream.pending.Controllers = addresses
			stream.notify()
		})
	}
}

// CountSubscribers returns the number of streams that this controller serves.
func (h *Hub) CountSubscribers() (count int) {
	h.store.View(func(int64) { count = len(h.hosts) + len(h.routers) })
	return count
}
