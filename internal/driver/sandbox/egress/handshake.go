//go:build linux

package egress

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// An app's connect must wait, succeed and fail as the host's own does, or clients
// cannot fail over to a second address. A listener would complete the handshake at
// once, so its socket filter drops the app's SYN, and a raw socket receives a copy.
// When the host has connected, it sends the SYN again with approvalMark, which the
// filter accepts. Otherwise it sends the app a reset.

const (
	// approvalMark is a packet mark, which only a socket's privileged owner can set.
	approvalMark = 1
	// acceptAttemptCount ends the wait for an app that closed its socket while the host was
	// connecting. It is not one timeout, because a pause of the host must consume only one attempt.
	acceptAttemptCount   = 3
	acceptAttemptTimeout = time.Second
	// synQueueBytes is the raw socket's receive buffer, up to net.core.rmem_max. The app's kernel repeats a SYN that exceeds it.
	synQueueBytes = 1 << 20
)

const (
	dropPacket = 0
	keepPacket = 1<<32 - 1
)

// listenerFilter drops a SYN without approvalMark. Its input starts at the TCP header.
var listenerFilter = []bpf.Instruction{
	bpf.LoadAbsolute{Off: tcpFlagsOffset, Size: 1},
	bpf.JumpIf{Cond: bpf.JumpBitsNotSet, Val: flagSYN, SkipTrue: 3},
	bpf.LoadExtension{Num: bpf.ExtMark},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: approvalMark, SkipTrue: 1},
	bpf.RetConstant{Val: dropPacket},
	bpf.RetConstant{Val: keepPacket},
}

// rawFilter keeps the SYNs that listenerFilter drops. Its input starts at the IP header.
var rawFilter = []bpf.Instruction{
	bpf.LoadMemShift{Off: 0},
	bpf.LoadIndirect{Off: tcpFlagsOffset, Size: 1},
	bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: flagSYN | flagACK},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: flagSYN, SkipTrue: 9},
	bpf.LoadExtension{Num: bpf.ExtMark},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: approvalMark, SkipTrue: 7},
	bpf.LoadAbsolute{Off: ipDestinationOffset, Size: 1},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: loopbackOctet, SkipTrue: 4},
	bpf.LoadAbsolute{Off: ipDestinationOffset, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: binary.BigEndian.Uint32(proxyAddress.Addr().AsSlice()), SkipTrue: 3},
	bpf.LoadIndirect{Off: 2, Size: 2}, // the destination port
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: dnsPort, SkipTrue: 1},
	bpf.RetConstant{Val: keepPacket},
	bpf.RetConstant{Val: dropPacket},
}

func attachFilter(socket int, filter []bpf.Instruction) error {
	assembled, err := bpf.Assemble(filter)
	if err != nil {
		return err
	}
	instructions := make([]unix.SockFilter, len(assembled))
	for index, instruction := range assembled {
		instructions[index] = unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}
	}
	return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]})
}

func configureHandshakeSockets(listener, rawSocket int) error {
	return errors.Join(
		attachFilter(listener, listenerFilter),
		attachFilter(rawSocket, rawFilter),
		unix.SetsockoptInt(rawSocket, unix.SOL_IP, unix.IP_HDRINCL, 1),
		unix.SetsockoptInt(rawSocket, unix.SOL_SOCKET, unix.SO_MARK, approvalMark),
		unix.SetsockoptInt(rawSocket, unix.SOL_SOCKET, unix.SO_RCVBUF, synQueueBytes),
	)
}

// handshakeTable holds the flows between their first SYN and their accept. The zero value is ready for use.
type handshakeTable struct {
	mutex   sync.Mutex
	waiters map[flow]chan *net.TCPConn
}

// addFlow returns the channel for the accepted connection, or nil if the table has key.
func (t *handshakeTable) addFlow(key flow) chan *net.TCPConn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiters[key] != nil {
		return nil
	}
	if t.waiters == nil {
		t.waiters = map[flow]chan *net.TCPConn{}
	}
	t.waiters[key] = make(chan *net.TCPConn, 1)
	return t.waiters[key]
}

// completeFlow removes key and sends app, which is nil after a failure, to its
// waiter. If expected is not nil, it does so only for that waiter.
func (t *handshakeTable) completeFlow(key flow, app *net.TCPConn, expected chan *net.TCPConn) (isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiter := t.waiters[key]
	if waiter == nil || expected != nil && waiter != expected {
		return false
	}
	delete(t.waiters, key)
	waiter <- app
	return true
}

func (e *Endpoint) receiveSYN() {
	packet := make([]byte, 2*maxHeaderBytes)
	length, _ := e.rawSocket.(net.Conn).Read(packet) // unlike ReadFrom, Read keeps the IP header
	syn, isValid := parseSYN(packet[:length])
	if !isValid {
		return
	}
	accepted := e.handshakes.addFlow(syn.flow)
	if accepted == nil {
		return // a retransmission
	}
	pending := &handshake{endpoint: e, syn: syn, accepted: accepted}
	if !e.resumeConnection(pending) && !e.startTransfer(func(owner *assignment) { e.serveConnection(owner, pending) }) {
		pending.refuse()
	}
}

func (e *Endpoint) acceptConnections() {
	for {
		connection, err := e.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(errorRetryDelay) // the host is out of descriptors
			continue
		}
		// tproxy keeps the original destination as the local address.
		app := connection.(*net.TCPConn)
		key := flow{source: app.RemoteAddr().(*net.TCPAddr).AddrPort(), destination: app.LocalAddr().(*net.TCPAddr).AddrPort()}
		if !e.handshakes.completeFlow(key, app, nil) {
			resetConnection(app)
		}
	}
}

// handshake is an app's connect call that waits for discard, refuse or accept.
type handshake struct {
	endpoint *Endpoint
	syn      synSegment
	accepted chan *net.TCPConn
}

// sendPacket takes a packet of any protocol, with its IP header.
func (e *Endpoint) sendPacket(packet []byte) {
	// Every route leads to the loopback device. If a TCP segment is lost, the app's kernel repeats its SYN.
	_, _ = e.rawSocket.WriteTo(packet, &net.IPAddr{IP: net.IP(packet[ipDestinationOffset:minHeaderBytes])})
}

// discard leaves the call unanswered, so that its next SYN starts another handshake.
func (h *handshake) discard() { h.endpoint.handshakes.completeFlow(h.syn.flow, nil, h.accepted) }

// refuse fails the call with ECONNREFUSED. An ICMP error could carry other causes,
// but the kernel ignores one that arrives while the app is still inside connect.
func (h *handshake) refuse() {
	h.discard()
	h.endpoint.sendPacket(h.syn.encodeReset())
}

// accept completes the call. It returns nil if the app has closed its socket.
func (h *handshake) accept() *net.TCPConn {
	return h.acceptWithin(h.endpoint.context, acceptAttemptCount)
}

// acceptWithin returns nil after attemptCount SYNs, or when ctx ends.
func (h *handshake) acceptWithin(ctx context.Context, attemptCount int) *net.TCPConn {
	for ; attemptCount > 0 && ctx.Err() == nil; attemptCount-- {
		h.endpoint.sendPacket(h.syn.encodePacket(h.syn.header))
		select {
		case app := <-h.accepted:
			return app
		case <-time.After(acceptAttemptTimeout):
		case <-ctx.Done():
		}
	}
	h.discard()
	return <-h.accepted
}
