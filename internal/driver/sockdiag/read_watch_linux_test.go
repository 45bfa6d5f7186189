package sockdiag

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKernelPassesTheSelfTest(t *testing.T) { require.NoError(t, VerifyProof()) }

func TestOnlyAnUnreadRequestIsProvenUnread(t *testing.T) {
	for name, test := range map[string]struct {
		trial    proofTrial
		isProven bool
	}{
		"close before the request":       {proofTrial{closesFirst: true}, true},
		"close with the request unread":  {proofTrial{}, true},
		"half-close, request unread":     {proofTrial{halfCloses: true}, true},
		"close after one byte":           {proofTrial{readSize: 1}, false},
		"close after the whole request":  {proofTrial{readSize: 6}, false},
		"read after a half-close":        {proofTrial{halfCloses: true, readSize: 6}, false},
		"zero linger after one byte":     {proofTrial{hasZeroLinger: true, readSize: 1}, false},
		"zero linger after the request":  {proofTrial{hasZeroLinger: true, readSize: 6}, false},
		"zero linger before the request": {proofTrial{hasZeroLinger: true, closesFirst: true}, false},
	} {
		for _, test.trial.address = range []string{"127.0.0.1:0", "[::1]:0", ":0"} {
			t.Run(name+" on "+test.trial.address, func(t *testing.T) {
				isProven, err := test.trial.proveSecondRequestUnread()
				require.NoError(t, err)
				require.Equal(t, test.isProven, isProven)
			})
		}
	}
}

// A worker may hold the socket after the process that accepted it has closed its descriptor.
func TestSocketWithAnotherDescriptorIsNotProvenUnread(t *testing.T) {
	client, server, err := connectOnLoopback("127.0.0.1:0")
	require.NoError(t, err)
	local, peer := client.RemoteAddr().(*net.TCPAddr).AddrPort(), client.LocalAddr().(*net.TCPAddr).AddrPort()
	querySocket := openDiagnosticSocket(t)
	defer unix.Close(querySocket)
	monitor, err := NewMonitor(openDiagnosticSocket(t), local.Port())
	require.NoError(t, err)
	defer monitor.Close()
	watch, err := monitor.StartWatch(peer, func() (State, error) { return ReadState(querySocket, local, peer) })
	require.NoError(t, err)
	duplicate, err := server.File()
	require.NoError(t, err)
	_, err = client.Write([]byte("request"))
	require.NoError(t, err)
	require.NoError(t, server.Close())
	require.False(t, watch.HasReadBeyond(0))
	require.False(t, watch.ProveUnread(0, 20*time.Millisecond))

	_, err = duplicate.Read(make([]byte, 2))
	require.NoError(t, err)
	require.True(t, watch.HasReadBeyond(1))
	require.NoError(t, duplicate.Close())
	require.NoError(t, client.Close())
	require.True(t, watch.ProveUnread(2, trialTimeout))
	require.False(t, watch.ProveUnread(1, trialTimeout))
}

func openDiagnosticSocket(t *testing.T) int {
	socket, err := OpenSocket()
	require.NoError(t, err)
	return socket
}
