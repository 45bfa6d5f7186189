package peers

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/host/core/escrow"
)

// reachabilityTimeout bounds a check of reachability, and is the least time between two checks of one host.
const reachabilityTimeout = 150 * time.Millisecond

// checkReachability delivers escrow.KindUnreachable if a connection fails, or its SYN has no answer after
// reachabilityTimeout. The socket's state decides that, because a dial also times out while this process gets no CPU.
func (n *Network) checkReachability(hostName string) {
	if _, isRunning := n.checkedHosts.LoadOrStore(hostName, true); isRunning {
		return
	}
	defer n.checkedHosts.Delete(hostName)
	nextCheckTime := time.Now().Add(reachabilityTimeout)
	ctx, cancel := context.WithTimeout(n.ctx, escrow.FailureTimeout)
	defer cancel()
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		time.AfterFunc(reachabilityTimeout, func() {
			if hasUnansweredSYN(socket) {
				cancel()
			}
		})
		return nil
	}}
	if connection, err := dialer.DialContext(ctx, "tcp", n.config.FindAddress(hostName)); err == nil {
		connection.Close()
	} else {
		n.config.Receive(hostName, []escrow.Message{{Kind: escrow.KindUnreachable}})
	}
	time.Sleep(time.Until(nextCheckTime))
}

// hasUnansweredSYN is false for a closed socket.
func hasUnansweredSYN(socket syscall.RawConn) (isUnanswered bool) {
	_ = socket.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		isUnanswered = err == nil && info.State == unix.BPF_TCP_SYN_SENT
	})
	return isUnanswered
}
