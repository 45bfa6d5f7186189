// Package relocation moves the hosts and routers of a cluster to the controllers that were
// restored from its backup, or recovered from one disk. Until then they keep serving the old records, because
// routers renew the hosts' leases without any controller.
package relocation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/listenerid"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

const (
	announceTimeout = 2 * time.Second
	// The interval between the announcements to one node grows slowly, since the node may be gone for good.
	minAnnounceInterval = 250 * time.Millisecond
	maxAnnounceInterval = 10 * time.Second
)

// Announcer calls each node in the table FormerNodes until it follows this cluster or is removed.
type Announcer struct {
	Store    *store.Store
	Identity *pki.Identity
	// ListControllers returns the controllers' cluster addresses.
	ListControllers func() []string

	// answers maps the name of each node that is being called to its last answer.
	answers sync.Map
	// hasAnyMoved is set once a former node has followed this cluster.
	hasAnyMoved atomic.Bool

	mutex sync.Mutex
	// routerSeenAt and quorumSeenAt are the last times at which a former router, and enough former
	// witnesses to renew a lease, may have run. Both start at the first survey.
	routerSeenAt, quorumSeenAt time.Time
}

type nodeState uint8

const (
	// statePending means that the node may still serve the former cluster's records.
	statePending nodeState = iota
	// stateRefused means that the node belongs to a cluster that has run beside this one.
	stateRefused
	stateFollowing
)

type answer struct {
	state nodeState
	err   error
}

func (a *Announcer) getAnswer(name string) answer {
	stored, _ := a.answers.Load(name)
	last, _ := stored.(answer)
	return last
}

// Run announces the cluster until ctx ends, then returns nil.
func (a *Announcer) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		for _, name := range a.Store.FormerNodes.ListKeys() {
			if _, isCalled := a.answers.LoadOrStore(name, answer{}); !isCalled {
				calls.Go(func() { a.relocateNode(ctx, name) })
			}
		}
		a.surveyFormerCluster()
		sleepFor(ctx, minAnnounceInterval)
	}
	return nil
}

func (a *Announcer) relocateNode(ctx context.Context, name string) {
	defer a.answers.Delete(name)
	// closedSince is zero unless the last call has found the listener closed.
	var closedSince time.Time
	for interval := minAnnounceInterval; ctx.Err() == nil; interval = min(interval*21/20, maxAnnounceInterval) {
		record := a.Store.FormerNodes.Get(name)
		if record == nil {
			return
		}
		isFollowing, err := a.announceCluster(ctx, record.Node)
		last := answer{err: err}
		if isFollowing {
			last.state = stateFollowing
			a.hasAnyMoved.Store(true)
		} else if connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeFailedPrecondition {
			last.state = stateRefused
		}
		isRefused := errors.Is(err, syscall.ECONNREFUSED)
		isClosed := isRefused && listenerid.IsClosed(record.Node.ListenerId)
		if isRefused && !isClosed {
			last.err = fmt.Errorf("%w, so the node is stopped or a firewall rejects this controller; "+
				"start it, allow this controller, or run cirrus node remove", err)
		}
		a.answers.Store(name, last)
		if err == nil { // The node is about to restart or to register.
			interval = minAnnounceInterval
		}
		if !isClosed {
			closedSince = time.Time{}
		} else if closedSince.IsZero() {
			closedSince = time.Now()
		}
		hasAnswered := err == nil || connect.IsWireError(err)
		isStopped := (record.IsStopped && !hasAnswered) || (!closedSince.IsZero() && time.Since(closedSince) > membership.DefaultTiming().FenceDelay())
		// The registration reads the record.
		isObsolete := (isFollowing && a.Store.Nodes.Get(name) != nil) || a.Store.IsRemoved(name, record.Node.JoinTimeUnixMicros)
		if isObsolete || isStopped != record.IsStopped {
			a.updateRecord(ctx, record, isObsolete)
		}
		sleepFor(ctx, interval)
	}
}

// updateRecord deletes an obsolete record, or else inverts its IsStopped.
func (a *Announcer) updateRecord(ctx context.Context, record *clusterv1.FormerNodeRecord, isObsolete bool) {
	txn := a.Store.Begin()
	a.Store.FormerNodes.Expect(txn, record.Node.Name, record.StoreRevision)
	if isObsolete {
		a.Store.FormerNodes.Delete(txn, record.Node.Name)
	} else {
		updated := proto.CloneOf(record)
		updated.IsStopped = !record.IsStopped
		a.Store.FormerNodes.Put(txn, record.Node.Name, updated)
	}
	if _, err := txn.Commit(ctx); err != nil {
		slog.Debug("cannot update a former node; retrying", "name", record.Node.Name, "error", err)
	}
}

func (a *Announcer) announceCluster(ctx context.Context, target *clusterv1.NodeEndpoint) (isFollowing bool, err error) {
	if registered := a.findRegistered(target.Name); registered != nil {
		target = clusterclient.BuildEndpoint(registered)
	}
	httpClient := node.NewRPCClient(a.Identity, wire.DecodePeer(target).Role, target.Name)
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	request := &clusterv1.AnnounceClusterRequest{ClusterId: a.Store.Cluster.Get(store.SingletonKey).ClusterId, Controllers: a.ListControllers()}
	response, err := clusterv1connect.NewRelocationServiceClient(httpClient, node.FormatRPCURL(target.ClusterAddress)).AnnounceCluster(ctx, connect.NewRequest(request))
	return err == nil && response.Msg.IsFollowing, err
}

// AddNodes stores the reported nodes that have neither moved to this cluster nor been removed. A node's
// report is newer than the backup, so its addresses and its witness set replace the stored ones.
func (a *Announcer) AddNodes(ctx context.Context, report *clusterv1.ReportFormerNodesRequest) error {
	changes := map[string]*clusterv1.FormerNodeRecord{}
	for _, reported := range report.Nodes {
		stored, registered := a.Store.FormerNodes.Get(reported.Name), a.findRegistered(reported.Name)
		if (stored == nil && registered != nil) || a.Store.IsRemoved(reported.Name, reported.JoinTimeUnixMicros) {
			continue
		}
		updated := cmp.Or(proto.CloneOf(stored), &clusterv1.FormerNodeRecord{})
		if reported.JoinTimeUnixMicros > stored.GetNode().GetJoinTimeUnixMicros() { // The operator's requests were for an earlier node of this name.
			updated = &clusterv1.FormerNodeRecord{Node: reported, WitnessCount: updated.WitnessCount}
		} else if stored.GetNode().GetClusterAddress() != reported.ClusterAddress ||
			reported.ListenerId != "" && reported.ListenerId != stored.GetNode().GetListenerId() {
			updated.Node, updated.IsStopped = reported, false
		}
		if slices.Contains(report.Witnesses, reported.Name) {
			updated.WitnessCount = uint32(len(report.Witnesses))
		} else if len(report.Witnesses) > 0 {
			updated.WitnessCount = 0
		}
		if !proto.Equal(updated, stored) {
			changes[reported.Name] = updated
		}
	}
	return a.Store.PutFormerNodes(ctx, slices.Collect(maps.Values(changes)))
}

// findRegistered returns nil for a node that has no record or was removed.
func (a *Announcer) findRegistered(name string) *clusterv1.NodeRecord {
	if record := a.Store.Nodes.Get(name); record.GetState() != clusterv1.NodeState_NODE_STATE_REMOVED {
		return record
	}
	return nil
}

// RemoveNode revokes a former node and stops calling it. It does nothing, and reports false, unless
// the node is a former one without a registration: the removal of a registered one may yet be refused.
func (a *Announcer) RemoveNode(ctx context.Context, name string) (isRemoved bool, err error) {
	record := a.Store.FormerNodes.Get(name)
	if record == nil || a.findRegistered(name) != nil {
		return false, nil
	}
	txn := a.Store.Begin()
	a.Store.FormerNodes.Delete(txn, name)
	if !a.Store.IsRemoved(name, record.Node.JoinTimeUnixMicros) {
		txn.RevokeNode(wire.DecodePeer(record.Node))
		if record.Node.Role == clusterv1.NodeRole_NODE_ROLE_ROUTER {
			// The failure detector counts a removed router's requests until they have ended.
			a.Store.Nodes.Expect(txn, name, a.Store.Nodes.Get(name).GetStoreRevision())
			a.Store.Nodes.Put(txn, name, &clusterv1.NodeRecord{
				Name: name, Role: record.Node.Role, State: clusterv1.NodeState_NODE_STATE_REMOVED, JoinTimeUnixMicros: record.Node.JoinTimeUnixMicros,
			})
		}
	}
	_, err = txn.Commit(ctx)
	return true, err
}

// DescribeProblem returns why the named node has not moved to this cluster, or "" if it is not missing.
func (a *Announcer) DescribeProblem(name string) string {
	record, last := a.Store.FormerNodes.Get(name), a.getAnswer(name)
	switch {
	case record == nil || a.Store.Nodes.Get(name).GetIncarnation() > record.StoreRevision:
		return ""
	case last.state == stateFollowing:
		last.err = a.CheckRegistration(name)
	}
	return cmp.Or(last.err, errors.New("it has not connected yet")).Error()
}

func sleepFor(ctx context.Context, delay time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
}
