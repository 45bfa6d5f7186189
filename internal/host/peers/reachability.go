package peers

import (
	"context"
	"net"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
)

// reachabilityTimeout bounds a check of reachability, and is the least time between two checks of one host.
const reachabilityTimeout = 150 * time.Millisecond

// IsReachable reports whether the host's kernel accepts a TCP connection before ctx ends,
// which it does even while the host process gets no CPU.
func (n *Network) IsReachable(ctx context.Context, hostName string) bool {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", n.config.FindAddress(hostName))
	if err == nil {
		connection.Close()
	}
	return err == nil
}

// checkReachability delivers escrow.KindUnreachable unless IsReachable is true.
func (n *Network) checkReachability(hostName string) {
	if _, isRunning := n.checkedHosts.LoadOrStore(hostName, true); isRunning {
		return
	}
	defer n.checkedHosts.Delete(hostName)
	ctx, cancel := context.WithTimeout(n.ctx, reachabilityTimeout)
	defer cancel()
	if !n.IsReachable(ctx, hostName) {
		n.config.Receive(hostName, []escrow.Message{{Kind: escrow.KindUnreachable}})
	}
	<-ctx.Done()
}
