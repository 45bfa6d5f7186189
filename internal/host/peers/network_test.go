package peers

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/api/host/v1/hostv1connect"
	"cirrus.example/cirrus/internal/home"
	"cirrus.example/cirrus/internal/node"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/internal/pki/pkitest"
)

func TestMessagesArriveInOrderFromTheAuthenticatedSender(t *testing.T) {
	const messageCount = 1000
	issueIdentity := pkitest.NewIssuer(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	received := make(chan uint32, 2*messageCount)
	_, handler := hostv1connect.NewPeerServiceHandler(&Service{Receive: func(sender string, messages []home.Message) {
		assert.Equal(t, "sender", sender)
		for _, message := range messages {
			received <- message.Shard
		}
	}})
	receiver := issueIdentity(pki.RoleHost, "receiver")
	go func() { _ = node.ServeRPC(t.Context(), listener, receiver, handler) }()

	network := NewNetwork(t.Context(), issueIdentity(pki.RoleHost, "sender"), func(string) string { return listener.Addr().String() })
	for index := range uint32(messageCount) {
		// The address of "other" now belongs to the receiver, which must not get its messages.
		network.Send(home.Envelope{To: "other", Message: home.Message{Shard: messageCount}})
		network.Send(home.Envelope{To: "receiver", Message: home.Message{Shard: index}})
	}
	for index := range uint32(messageCount) {
		require.Equal(t, index, <-received)
	}
	require.Eventually(t, func() bool {
		network.mutex.Lock()
		defer network.mutex.Unlock()
		return len(network.queues) == 0
	}, time.Minute, time.Millisecond)
	require.Empty(t, received)
}
