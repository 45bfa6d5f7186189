// Package relocation moves the hosts and routers of a cluster to the controllers that were
// restored from its backup. Until then they keep serving the old records, because
// routers renew the hosts' leases without any controller.
package relocation

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

const (
	announceTimeout = 2 * time.Second
	// The interval between the announcements to one node grows slowly, since the node may be gone for good.
	minAnnounceInterval = 250 * time.Millisecond
	maxAnnounceInterval = 10 * time.Second
	// routerWaitTimeout covers a router's wait for its old controllers, its exit and its restart.
	routerWaitTimeout   = 20 * time.Second
	nodesPerTransaction = 1000
)

// Announcer calls each node in the table FormerNodes until it follows this cluster or is removed.
type Announcer struct {
	Store    *store.Store
	Identity *pki.Identity
	// ListControllers returns the controllers' cluster addresses.
	ListControllers func() []string

	// problems maps the name of each node that is being called to the reason why it has not moved.
	problems sync.Map
}

// Run announces the cluster until ctx ends, then returns nil.
func (a *Announcer) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		for _, name := range a.Store.FormerNodes.ListKeys() {
			if _, isCalled := a.problems.LoadOrStore(name, problemNotMoved); !isCalled {
				calls.Go(func() { a.relocateNode(ctx, name) })
			}
		}
		sleepFor(ctx, minAnnounceInterval)
	}
	return nil
}

const problemNotMoved = "it has not connected yet"

func (a *Announcer) relocateNode(ctx context.Context, name string) {
	defer a.problems.Delete(name)
	// refusedSince is zero unless the last connection was refused.
	var refusedSince time.Time
	for interval := minAnnounceInterval; ctx.Err() == nil; interval = min(interval*21/20, maxAnnounceInterval) {
		record := a.Store.FormerNodes.Get(name)
		if record == nil {
			return
		}
		isFollowing, err := a.announceCluster(ctx, record.Node)
		a.problems.Store(name, problemNotMoved)
		if err != nil {
			a.problems.Store(name, err.Error())
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			refusedSince = time.Time{}
		} else if refusedSince.IsZero() {
			refusedSince = time.Now()
		}
		// A host whose lease has expired gets no new one from a router that restarted meanwhile.
		isStopped := !refusedSince.IsZero() && time.Since(refusedSince) > membership.DefaultTiming().FenceDelay()
		if isFollowing || (isStopped && !record.IsStopped) {
			a.updateRecord(ctx, record, isFollowing)
		}
		sleepFor(ctx, interval)
	}
}

// updateRecord deletes the record of a node that follows this cluster, or else marks it stopped.
func (a *Announcer) updateRecord(ctx context.Context, record *clusterv1.FormerNodeRecord, isFollowing bool) {
	txn := a.Store.Begin()
	a.Store.FormerNodes.Expect(txn, record.Node.Name, record.StoreRevision)
	if isFollowing {
		a.Store.FormerNodes.Delete(txn, record.Node.Name)
	} else {
		a.Store.FormerNodes.Put(txn, record.Node.Name, &clusterv1.FormerNodeRecord{Node: record.Node, IsStopped: true})
	}
	if _, err := txn.Commit(ctx); err != nil {
		slog.Debug("cannot update a former node; retrying", "name", record.Node.Name, "error", err)
	}
}

func (a *Announcer) announceCluster(ctx context.Context, target *clusterv1.NodeEndpoint) (isFollowing bool, err error) {
	if registered := a.Store.Nodes.Get(target.Name); registered != nil {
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

// AddNodes stores those of nodes that have not registered with this cluster. A node's
// report is newer than the backup, so its addresses replace the stored ones.
func (a *Announcer) AddNodes(ctx context.Context, nodes []*clusterv1.NodeEndpoint) error {
	nodes = slices.DeleteFunc(nodes, func(reported *clusterv1.NodeEndpoint) bool {
		return a.Store.Nodes.Get(reported.Name) != nil || a.Store.FormerNodes.Get(reported.Name).GetNode().GetClusterAddress() == reported.ClusterAddress
	})
	for batch := range slices.Chunk(nodes, nodesPerTransaction) {
		txn := a.Store.Begin()
		for _, reported := range batch {
			a.Store.FormerNodes.Put(txn, reported.Name, &clusterv1.FormerNodeRecord{Node: reported})
		}
		if _, err := txn.Commit(ctx); err != nil {
			return err
		}
	}
	return nil
}

// DescribeProblem returns why the named former node has not moved to this cluster.
func (a *Announcer) DescribeProblem(name string) string {
	if problem, isCalled := a.problems.Load(name); isCalled {
		return problem.(string)
	}
	return problemNotMoved
}

// WaitForRouters returns nil once no router can serve the records from before the restore.
// Hosts need no such wait, because clients reach them only through routers.
func (a *Announcer) WaitForRouters(ctx context.Context) error {
	for startTime := time.Now(); ; sleepFor(ctx, minAnnounceInterval/5) {
		var pending []string
		for _, record := range a.Store.FormerNodes.List() {
			if record.Node.Role == clusterv1.NodeRole_NODE_ROLE_ROUTER && !record.IsStopped {
				pending = append(pending, record.Node.Name)
			}
		}
		if len(pending) == 0 {
			return nil
		}
		if ctx.Err() != nil || time.Since(startTime) > routerWaitTimeout {
			slices.Sort(pending)
			return rpcerror.NewFailedPrecondition("routers from before the restore may still serve old revisions: %s (see cirrus nodes); an operator must restart them with --controllers, or run cirrus node remove for those that are gone",
				strings.Join(pending, ", "))
		}
	}
}

func sleepFor(ctx context.Context, delay time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
}
