package peers

import (
	"context"
	"net"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
)

// reachabilityTimeout bounds a check of reachability, and is the least time between two checks of one host.
const reachabilityTimeout = 150 * time.Millisecond

// checkReachability delivers escrow.KindUnreachable unless the host's kernel accepts a
// TCP connection, which it does even while the host process gets no CPU.
func (n *Network) checkReachability(hostName string) {
	if _, isRunning := n.checkedHosts.LoadOrStore(hostName, true); isRunning {
		return
	}
	defer n.checkedHosts.Delete(hostName)
	ctx, cancel := context.WithTimeout(n.ctx, reachabilityTimeout)
	defer cancel()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", n.config.FindAddress(hostName))
	if err == nil {
		connection.Close()
	} else {
		n.config.Receive(hostName, []escrow.Message{{Kind: escrow.KindUnreachable}})
	}
	<-ctx.Done()
}
