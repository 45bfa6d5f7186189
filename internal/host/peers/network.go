// Package peers connects a host to the other hosts: it sends them escrow
// messages and downloads their snapshots.
package peers

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/api/host/v1/hostv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/host/core/escrow"
)

// maxQueuedMessages bounds what waits for one silent host. The protocol retransmits.
const maxQueuedMessages = 1 << 16

var errUnknownHost = errors.New("the feed has no address for the host")

// Config holds the dependencies of a Network.
type Config struct {
	Identity *pki.Identity
	// FindAddress returns the cluster address of a host, or "".
	FindAddress func(hostName string) string
	// Receive gets the messages of the authenticated host sender.
	Receive func(sender string, messages []escrow.Message)
}

// Network is safe for concurrent use. Its connections close when idle.
type Network struct {
	ctx    context.Context
	config Config
	// checkedHosts has the names for which checkReachability runs.
	checkedHosts sync.Map

	mutex       sync.Mutex
	httpClients map[string]*http.Client
	connections map[string]*tls.Conn
	// queues has an entry exactly while a goroutine sends to that host.
	queues map[string][]escrow.Message
}

// NewNetwork returns a network that runs until ctx ends.
func NewNetwork(ctx context.Context, config Config) *Network {
	return &Network{
		ctx:         ctx,
		config:      config,
		httpClients: map[string]*http.Client{},
		connections: map[string]*tls.Conn{},
		queues:      map[string][]escrow.Message{},
	}
}

func (n *Network) newClient(peer *hostv1.Peer) hostv1connect.PeerServiceClient {
	n.mutex.Lock()
	httpClient := n.httpClients[peer.Name]
	if httpClient == nil {
		httpClient = node.NewRPCClient(n.config.Identity, pki.RoleHost, peer.Name)
		n.httpClients[peer.Name] = httpClient
	}
	n.mutex.Unlock()
	return hostv1connect.NewPeerServiceClient(httpClient, node.FormatRPCURL(peer.ClusterAddress), connect.WithAcceptCompression("gzip", nil, nil))
}

// Send queues a message for one attempt at delivery. It does not block.
func (n *Network) Send(envelope escrow.Envelope) {
	if envelope.ChecksReachability {
		go n.checkReachability(envelope.To)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	queue, isSending := n.queues[envelope.To]
	if len(queue) == maxQueuedMessages {
		queue = queue[1:] // Messages carry absolute values, so the oldest matters least.
	}
	n.queues[envelope.To] = append(queue, envelope.Message)
	if !isSending {
		go n.sendQueued(envelope.To)
	}
}

// sendQueued batches the messages that arrive during each dial or write.
func (n *Network) sendQueued(hostName string) {
	for messages := n.takeQueue(hostName); messages != nil; messages = n.takeQueue(hostName) {
		if err := n.sendMessages(hostName, messages); err != nil {
			slog.Debug("dropped escrow messages", "host", hostName, "count", len(messages), "error", err)
		}
	}
}

func (n *Network) takeQueue(hostName string) []escrow.Message {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	messages := n.queues[hostName]
	if n.queues[hostName] = nil; messages == nil {
		delete(n.queues, hostName)
	}
	return messages
}

func (n *Network) sendMessages(hostName string, messages []escrow.Message) error {
	batch, err := escrow.MarshalMessages(messages)
	if err != nil {
		return err
	}
	peer := &hostv1.Peer{Name: hostName, ClusterAddress: n.config.FindAddress(hostName)}
	connection, err := n.ensureConnection(peer)
	if err != nil {
		return err
	}
	return n.writeBatch(hostName, connection, batch)
}
