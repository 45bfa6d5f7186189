// Package hostpool calls hosts by name, and ends a call when its host is fenced, restarts or becomes unhealthy.
package hostpool

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/api/host/v1/hostv1connect"
	"cirrus.example/cirrus/api/telemetry/v1/telemetryv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store"
)

// ErrFenced means that the host admits nothing until it has loaded a store
// revision later than this controller's.
var ErrFenced = errors.New("the host is fenced")

// Client is the API of one host.
type Client struct {
	hostv1connect.HostServiceClient
	telemetryv1connect.MetricsServiceClient
}

// Pool is safe for concurrent use.
type Pool struct {
	identity *pki.Identity

	mutex sync.RWMutex
	// hosts has the hosts that may be admitting requests.
	hosts map[string]*connection
}

// connection belongs to one incarnation of a host.
type connection struct {
	record     *clusterv1.NodeRecord
	httpClient *http.Client
	getClient  func() Client
	lifetime   context.Context
	cancel     context.CancelFunc
}

// New returns a pool that follows the node records of s.
func New(s *store.Store, identity *pki.Identity) *Pool {
	p := &Pool{identity: identity, hosts: map[string]*connection{}}
	s.Nodes.Observe(p.observeNode)
	return p
}

func (p *Pool) observeNode(name string, _, record *clusterv1.NodeRecord) {
	mayAdmit := record.GetRole() == clusterv1.NodeRole_NODE_ROLE_HOST &&
		(record.State == clusterv1.NodeState_NODE_STATE_ACTIVE || record.State == clusterv1.NodeState_NODE_STATE_SUSPECT)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if host := p.hosts[name]; host != nil {
		hasBecomeUnhealthy := host.record.Problem == "" && record.GetProblem() != ""
		if mayAdmit && !hasBecomeUnhealthy && host.record.Incarnation == record.Incarnation && host.record.ClusterAddress == record.ClusterAddress {
			host.record = record
			return
		}
		host.cancel()
		go host.httpClient.CloseIdleConnections() // Closing TLS writes to the socket, and observers must not block.
		delete(p.hosts, name)
	}
	if !mayAdmit {
		return
	}
	host := &connection{record: record, httpClient: node.NewRPCClient(p.identity, pki.RoleHost, name)}
	host.getClient = sync.OnceValue(func() Client {
		url, noCompression := node.FormatRPCURL(record.ClusterAddress), connect.WithAcceptCompression("gzip", nil, nil)
		return Client{
			hostv1connect.NewHostServiceClient(host.httpClient, url, noCompression),
			telemetryv1connect.NewMetricsServiceClient(host.httpClient, url, noCompression),
		}
	})
	host.lifetime, host.cancel = context.WithCancel(context.Background())
	p.hosts[name] = host
}

// Call runs call with the client of the named host, or returns ErrFenced.
func (p *Pool) Call(ctx context.Context, name string, call func(context.Context, Client) error) error {
	p.mutex.RLock()
	host := p.hosts[name]
	p.mutex.RUnlock()
	err := ErrFenced
	if host != nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(host.lifetime, cancel)()
		if err = call(ctx, host.getClient()); err == nil {
			return nil
		}
	}
	return fmt.Errorf("host %s: %w", name, err)
}

// SelectActive returns those of names that are active and healthy, in the same order.
func (p *Pool) SelectActive(names []string) []*hostv1.Peer {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	var peers []*hostv1.Peer
	for _, name := range names {
		if host := p.hosts[name]; host != nil && host.record.State == clusterv1.NodeState_NODE_STATE_ACTIVE && host.record.Problem == "" {
			peers = append(peers, &hostv1.Peer{Name: name, ClusterAddress: host.record.ClusterAddress})
		}
	}
	return peers
}

// ListFailedRebuilds returns the services whose files the named host lacks.
func (p *Pool) ListFailedRebuilds(ctx context.Context, name string) (report *hostv1.ListFailedRebuildsResponse, err error) {
	err = p.Call(ctx, name, func(ctx context.Context, client Client) error {
		response, err := client.ListFailedRebuilds(ctx, connect.NewRequest(&hostv1.ListFailedRebuildsRequest{}))
		if err == nil {
			report = response.Msg
		}
		return err
	})
	return report, err
}

// CountRouterSessions returns the number of sessions between a host and a router.
func (p *Pool) CountRouterSessions(ctx context.Context, hostName, routerName string) (count int, err error) {
	err = p.Call(ctx, hostName, func(ctx context.Context, client Client) error {
		response, err := client.CountRouterSessions(ctx, connect.NewRequest(&hostv1.CountRouterSessionsRequest{RouterName: routerName}))
		if err == nil {
			count = int(response.Msg.SessionCount)
		}
		return err
	})
	return count, err
}
