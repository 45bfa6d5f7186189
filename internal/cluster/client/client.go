// Package client is how hosts and routers use the controllers: calls
// with failover, and a local copy of the records in the node's feed.
package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/renewal"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/model/artifact"
)

// Timeouts of one attempt on one controller.
const (
	callTimeout = 4 * time.Second
	// blobTimeout applies to a download that makes progress; see blobIdleTimeout.
	blobTimeout = 10 * time.Minute
)

// MaxHolderChanges bounds an UpdateHoldersRequest, which becomes one store transaction.
const MaxHolderChanges = 256

var errNoControllers = errors.New("--controllers lists no address")

// Client calls one controller until it fails, then the next. It is safe for concurrent use.
type Client struct {
	httpClient *http.Client
	identity   *pki.Identity
	dataDir    string
	list       *controllerlist.List
	// cursor, modulo the number of addresses, selects the current controller.
	cursor      atomic.Uint64
	feedHistory *feedHistory
	// controllers maps an address to its clusterv1connect.ClusterServiceClient.
	controllers sync.Map
}

// NewForNode returns a client for the controllers in config and those that the node's feed has announced.
func NewForNode(config node.Config) *Client {
	client := &Client{
		httpClient: node.NewRPCClient(config.Identity, pki.RoleController, ""), identity: config.Identity, dataDir: config.DataDir,
		list: controllerlist.Open(config.DataDir, config.Controllers), feedHistory: loadFeedHistory(config.DataDir),
	}
	client.cursor.Store(uint64(rand.Uint32()))
	return client
}

// GetControllerList returns the list that the node's membership agent must share.
func (c *Client) GetControllerList() *controllerlist.List { return c.list }

// Close closes the connections that have no call in progress.
func (c *Client) Close() {
	c.httpClient.CloseIdleConnections()
}

func (c *Client) learnControllers(advertised []string) {
	if err := c.list.SetAdvertised(advertised); err != nil {
		slog.Warn("cannot store the controllers' addresses", "error", err)
	}
}

func (c *Client) countControllers() int { return len(c.list.ListAddresses()) }

// CallFunc makes one attempt of an idempotent call.
type CallFunc = func(context.Context, clusterv1connect.ClusterServiceClient) error

// Call tries each controller at most once, until one gives a definite answer.
func (c *Client) Call(ctx context.Context, call CallFunc) error {
	return c.callWithTimeout(ctx, callTimeout, call)
}

func (c *Client) callWithTimeout(ctx context.Context, timeout time.Duration, call CallFunc) error {
	err := errNoControllers
	cursor := c.cursor.Load()
	for range c.countControllers() {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		err = call(attemptContext, c.getController(cursor))
		cancel()
		if err == nil || ctx.Err() != nil || isDefinite(err) {
			return err
		}
		c.skipController(cursor)
		cursor++
	}
	return fmt.Errorf("no controller answered: %w", err)
}

func (c *Client) getController(cursor uint64) clusterv1connect.ClusterServiceClient {
	addresses := c.list.ListAddresses()
	return c.getControllerAt(addresses[cursor%uint64(len(addresses))])
}

func (c *Client) getControllerAt(address string) clusterv1connect.ClusterServiceClient {
	controller, found := c.controllers.Load(address)
	if !found {
		controller = clusterv1connect.NewClusterServiceClient(progressClient{c.httpClient}, node.FormatRPCURL(address), connect.WithAcceptCompression("gzip", nil, nil))
		c.controllers.Store(address, controller)
	}
	return controller.(clusterv1connect.ClusterServiceClient)
}

// skipController advances once, however many calls saw the same controller fail.
func (c *Client) skipController(cursor uint64) {
	c.cursor.CompareAndSwap(cursor, cursor+1)
}

// isDefinite reports whether every controller would return err.
func isDefinite(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeFailedPrecondition, connect.CodePermissionDenied:
		return true
	default:
		return false
	}
}

// Invoke is Call for one unary method, such as clusterv1connect.ClusterServiceClient.GetDataKey.
func Invoke[Request, Response any](
	ctx context.Context,
	client *Client,
	method func(clusterv1connect.ClusterServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	request *Request,
) (*Response, error) {
	var response *connect.Response[Response]
	err := client.Call(ctx, func(ctx context.Context, controller clusterv1connect.ClusterServiceClient) (err error) {
		response, err = method(controller, ctx, connect.NewRequest(request))
		return err
	})
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// UpdateHolders returns nil if at least one change was stored. The feed shows which.
func (c *Client) UpdateHolders(ctx context.Context, request *clusterv1.UpdateHoldersRequest) error {
	_, err := Invoke(ctx, c, clusterv1connect.ClusterServiceClient.UpdateHolders, request)
	return err
}

// GetBootSpec returns what a host needs to rebuild the snapshot of a revision.
func (c *Client) GetBootSpec(ctx context.Context, serviceKey string, revision uint64) (*hostv1.BootSpec, error) {
	return Invoke(ctx, c, clusterv1connect.ClusterServiceClient.GetBootSpec, &clusterv1.GetBootSpecRequest{ServiceKey: serviceKey, Revision: revision})
}

// GetDataKey returns the key that protects secrets and snapshots.
func (c *Client) GetDataKey(ctx context.Context) (*seal.Key, error) {
	response, err := Invoke(ctx, c, clusterv1connect.ClusterServiceClient.GetDataKey, &clusterv1.GetDataKeyRequest{})
	if err != nil {
		return nil, err
	}
	return seal.NewKey(response.Material)
}

// FetchArtifact downloads an artifact into directory; see artifact.Extract.
func (c *Client) FetchArtifact(ctx context.Context, project, digest, directory, baseDirectory string) (writtenPaths []string, err error) {
	return artifact.Extract(ctx, c.newBlobFetcher(project), digest, directory, baseDirectory)
}

// FetchManifest returns the manifest of an artifact.
func (c *Client) FetchManifest(ctx context.Context, project, digest string) (*artifact.Manifest, error) {
	return artifact.FetchManifest(ctx, c.newBlobFetcher(project), digest)
}

// RenewCertificates runs renewal.Run for a host or router, whose keys a controller signs.
func RenewCertificates(ctx context.Context, config node.Config) error {
	return renewal.Run(ctx, config.Identity, func(ctx context.Context, publicKey []byte) ([]byte, error) {
		current := config // The feed may have stored other controllers since the last attempt.
		current.Controllers = controllerlist.Load(config.DataDir, config.Controllers)
		client := NewForNode(current)
		defer client.Close()
		response, err := Invoke(ctx, client, clusterv1connect.ClusterServiceClient.RenewCertificate, &clusterv1.RenewCertificateRequest{PublicKey: publicKey})
		return response.GetCertificatePem(), err
	})
}
