package protocols

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startUnevenNetwork returns the address of a TCP proxy for target that splits and delays
// data as a real network does. On loopback, every TLS record and frame would arrive whole.
func startUnevenNetwork(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx := t.Context()
	var tasks sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		tasks.Wait()
	})
	tasks.Go(func() {
		for seed := uint64(0); ; seed++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			tasks.Go(func() { relayConnection(ctx, client, target, seed) })
		}
	})
	return listener.Addr().String()
}

func relayConnection(ctx context.Context, client net.Conn, target string, seed uint64) {
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _, _ = client.Close(), server.Close() })()
	var upload sync.WaitGroup
	upload.Go(func() { copyUnevenly(server, client, rand.New(rand.NewPCG(seed, 0))) })
	copyUnevenly(client, server, rand.New(rand.NewPCG(seed, 1)))
	upload.Wait()
}

// copyUnevenly pauses at a random offset in each read.
func copyUnevenly(destination, source net.Conn, random *rand.Rand) {
	buffer := make([]byte, 128<<10)
	for {
		byteCount, err := source.Read(buffer)
		if err != nil {
			_ = destination.(*net.TCPConn).CloseWrite()
			return
		}
		offset := random.IntN(byteCount)
		_, _ = destination.Write(buffer[:offset]) // a failure ends the opposite direction
		time.Sleep(time.Millisecond)
		_, _ = destination.Write(buffer[offset:byteCount])
	}
}
