// Package peer provides the RPC clients of the membership protocol. Each has a
// connection of its own, so that a renewal never waits behind a bulk transfer.
package peer

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"cirrus.example/cirrus/api/membership/v1/membershipv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership"
)

const maxMessageBytes = 16 << 20

// HandlerOptions bounds the request size and disables compression, which costs
// more CPU than the rest of a renewal.
var HandlerOptions = connect.WithHandlerOptions(connect.WithReadMaxBytes(maxMessageBytes), connect.WithCompressMinBytes(maxMessageBytes))

// Client calls one service of one node. It is safe for concurrent use.
type Client[Service any] struct {
	newConnection func() *connection[Service]

	mutex   sync.Mutex
	current *connection[Service]
}

type connection[Service any] struct {
	httpClient *http.Client
	service    Service
	// successCount is guarded by Client.mutex.
	successCount uint64
}

// Controller is a client of a controller's MembershipService.
type Controller = Client[membershipv1connect.MembershipServiceClient]

// Router is a client of a router's WitnessService.
type Router = Client[membershipv1connect.WitnessServiceClient]

// NewController returns a client of the controller at address.
func NewController(identity *pki.Identity, address string) *Controller {
	return NewClient(identity, pki.Peer{Role: pki.RoleController}, address, membershipv1connect.NewMembershipServiceClient)
}

// NewRouter returns a client that accepts replies only from the named router.
func NewRouter(identity *pki.Identity, router membership.Endpoint) *Router {
	return NewClient(identity, pki.Peer{Role: pki.RoleRouter, Name: router.Name}, router.Address, membershipv1connect.NewWitnessServiceClient)
}

// NewClient returns a client that accepts replies only from server.
func NewClient[Service any](identity *pki.Identity, server pki.Peer, address string, newService func(connect.HTTPClient, string, ...connect.ClientOption) Service) *Client[Service] {
	newConnection := func() *connection[Service] {
		httpClient := node.NewRPCClient(identity, server.Role, server.Name)
		return &connection[Service]{httpClient: httpClient, service: newService(httpClient, node.FormatRPCURL(address))}
	}
	return &Client[Service]{newConnection: newConnection, current: newConnection()}
}

// Call runs call with a timeout. If it times out and no other call succeeded
// meanwhile, later calls use a new connection: after a partition, the old one
// can stay in TCP retransmission backoff for longer than a lease.
func (c *Client[Service]) Call(ctx context.Context, timeout time.Duration, call func(context.Context, Service) error) error {
	c.mutex.Lock()
	used, successCount := c.current, c.current.successCount
	c.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := call(ctx, used.service)

	c.mutex.Lock()
	if err == nil {
		used.successCount++
	} else if ctx.Err() != nil && used == c.current && used.successCount == successCount {
		c.current = c.newConnection()
	}
	isReplaced := used != c.current
	c.mutex.Unlock()
	if isReplaced {
		used.httpClient.CloseIdleConnections()
	}
	return err
}

// Close closes the connection once the calls in progress have returned.
func (c *Client[Service]) Close() {
	c.mutex.Lock()
	used := c.current
	c.current = c.newConnection()
	c.mutex.Unlock()
	used.httpClient.CloseIdleConnections()
}
