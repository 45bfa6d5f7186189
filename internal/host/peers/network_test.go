package peers

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/host/core/escrow"
)

type delivery struct {
	sender string
	shard  uint32
}

type testHost struct {
	*Network
	deliveries chan delivery
}

// newTestHost returns a host that finds every other host at peerAddress.
func newTestHost(ctx context.Context, identity *pki.Identity, peerAddress string) *testHost {
	host := &testHost{deliveries: make(chan delivery, 1<<16)}
	host.Network = NewNetwork(ctx, Config{
		Identity:    identity,
		FindAddress: func(string) string { return peerAddress },
		Receive: func(sender string, messages []escrow.Message) {
			for _, message := range messages {
				host.deliveries <- delivery{sender, message.Shard}
			}
		},
	})
	return host
}

// startServer returns the address that the host listens on, and a channel for the server's result.
func (h *testHost) startServer(t *testing.T, address string) (string, <-chan error) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() {
		result <- node.ServeRPC(h.ctx, listener, h.config.Identity, http.NotFoundHandler(), h.NewProtocol())
	}()
	return listener.Addr().String(), result
}

func (h *testHost) sendShard(receiver string, shard uint32) {
	h.Send(escrow.Envelope{To: receiver, Message: escrow.Message{Shard: shard}})
}

func TestMessagesArriveInOrderFromTheAuthenticatedSender(t *testing.T) {
	const messageCount = 1000
	issueIdentity := pkitest.NewIssuer(t)
	receiver := newTestHost(t.Context(), issueIdentity(pki.RoleHost, "receiver"), "")
	address, _ := receiver.startServer(t, "127.0.0.1:0")
	sender := newTestHost(t.Context(), issueIdentity(pki.RoleHost, "sender"), address)
	for index := range uint32(messageCount) {
		// The address of "other" now belongs to the receiver, which must not get its messages.
		sender.sendShard("other", messageCount)
		sender.sendShard("receiver", index)
	}
	for index := range uint32(messageCount) {
		require.Equal(t, delivery{"sender", index}, <-receiver.deliveries)
	}
	require.Eventually(t, func() bool {
		sender.mutex.Lock()
		defer sender.mutex.Unlock()
		return len(sender.queues) == 0
	}, time.Minute, time.Millisecond)
	require.Empty(t, receiver.deliveries)
}

func TestReplyUsesTheConnectionOfTheSender(t *testing.T) {
	issueIdentity := pkitest.NewIssuer(t)
	homeHost := newTestHost(t.Context(), issueIdentity(pki.RoleHost, "home"), "")
	address, _ := homeHost.startServer(t, "127.0.0.1:0")
	for shard := range uint32(2) { // The second process of the holder replaces the first, whose connection stays open.
		holder := newTestHost(t.Context(), issueIdentity(pki.RoleHost, "holder"), address)
		holder.sendShard("home", shard)
		require.Equal(t, delivery{"holder", shard}, <-homeHost.deliveries)
		homeHost.sendShard("holder", shard)
		require.Equal(t, delivery{"home", shard}, <-holder.deliveries)
	}
}

func TestSenderReconnectsToARestartedHost(t *testing.T) {
	issueIdentity := pkitest.NewIssuer(t)
	ctx, stopReceiver := context.WithCancel(t.Context())
	receiver := newTestHost(ctx, issueIdentity(pki.RoleHost, "receiver"), "")
	address, result := receiver.startServer(t, "127.0.0.1:0")
	sender := newTestHost(t.Context(), issueIdentity(pki.RoleHost, "sender"), address)
	sender.sendShard("receiver", 1)
	<-receiver.deliveries
	stopReceiver()
	require.NoError(t, <-result)

	receiver = newTestHost(t.Context(), receiver.config.Identity, "")
	receiver.startServer(t, address)
	require.Eventually(t, func() bool {
		sender.sendShard("receiver", 2)
		return len(receiver.deliveries) > 0
	}, time.Minute, time.Millisecond)
}

func TestRouterCannotSendMessages(t *testing.T) {
	issueIdentity := pkitest.NewIssuer(t)
	receiver := newTestHost(t.Context(), issueIdentity(pki.RoleHost, "receiver"), "")
	address, _ := receiver.startServer(t, "127.0.0.1:0")
	router := newTestHost(t.Context(), issueIdentity(pki.RoleRouter, "router"), address)
	connection, err := router.ensureConnection(&hostv1.Peer{Name: "receiver", ClusterAddress: address})
	require.NoError(t, err)
	batch, err := escrow.MarshalMessages([]escrow.Message{{Shard: 1}})
	require.NoError(t, err)
	// Both calls may fail, because the receiver closes the connection.
	_ = router.writeBatch("receiver", connection, batch)
	_, _ = io.Copy(io.Discard, connection)
	require.Empty(t, receiver.deliveries)
}

func TestOnlyAHostThatAcceptsNoConnectionIsUnreachable(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // Nothing calls Accept, as in a stalled process.
	require.NoError(t, err)
	sender := newTestHost(t.Context(), pkitest.NewIssuer(t)(pki.RoleHost, "sender"), listener.Addr().String())
	require.Eventually(t, func() bool { // A check can time out while this process is short of CPU.
		deliveryCount := len(sender.deliveries)
		sender.checkReachability("stalled")
		return len(sender.deliveries) == deliveryCount
	}, time.Minute, time.Millisecond)

	require.NoError(t, listener.Close())
	sender.Send(escrow.Envelope{To: "crashed", ChecksReachability: true})
	require.Eventually(t, func() bool { return (<-sender.deliveries).sender == "crashed" }, time.Minute, time.Millisecond)
}
