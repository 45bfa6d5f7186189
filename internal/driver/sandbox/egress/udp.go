//go:build linux

package egress

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// UDP is relayed as by a NAT: each pair of an app's socket address and a destination gets a connected
// socket of the host. A flow is not a transfer, so it keeps no instance awake, and a suspension drops it.

const (
	// maxDatagramFlows bounds the flows of one sandbox. A further one replaces the least recently used.
	maxDatagramFlows = 256
	// datagramFlowTimeout closes an unused flow. RFC 4787 requires at least two minutes.
	datagramFlowTimeout = 2 * time.Minute
	// datagramsPerSecond bounds each direction. A datagram counts once for each started datagramUnitBytes.
	datagramsPerSecond = 10_000
	datagramUnitBytes  = 1500
	// sendQueueBytes holds the app's bursts, since the loopback device cannot make a sender wait.
	// The kernel doubles it and counts about 830 bytes for a small datagram, so it holds datagramsPerSecond of those.
	sendQueueBytes = 4 << 20
	// replyQueueBytes is the receive buffer of a flow's socket. Doubled, it exceeds the default of the app's own.
	replyQueueBytes  = 128 << 10
	maxDatagramBytes = 1 << 16
)

// datagramAddress is the target of the transparent-proxy rule for UDP. It is not proxyAddress, so that DNS queries have their own queue.
var datagramAddress = netip.AddrPortFrom(proxyAddress.Addr(), 54)

var datagramBuffers = sync.Pool{New: func() any { return new([maxDatagramBytes]byte) }}

// datagramRelay holds the UDP flows of one Endpoint.
type datagramRelay struct {
	endpoint *Endpoint
	socket   net.PacketConn
	// goroutineCount includes flows that are closed, but may still send a reply into the namespace.
	goroutineCount atomic.Int32
	replyLimiter   *rate.Limiter
	dropCount      uint32 // of socket; only forwardDatagram uses it

	mutex sync.Mutex
	flows map[flow]*datagramFlow
}

type datagramFlow struct {
	flow
	remote      *net.UDPConn
	lastUseTime time.Time // of the app's last datagram; guarded by datagramRelay.mutex
}

func configureDatagramSocket(socket int) error {
	// Only a host with root may exceed net.core.rmem_max.
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, sendQueueBytes)
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, sendQueueBytes)
	return errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_IP, unix.IP_TRANSPARENT, 1),
		unix.SetsockoptInt(socket, unix.SOL_IP, unix.IP_RECVORIGDSTADDR, 1),
		unix.Bind(socket, &unix.SockaddrInet4{Addr: datagramAddress.Addr().As4(), Port: int(datagramAddress.Port())}),
	)
}

func countDatagramUnits(byteCount int) int { return 1 + byteCount/datagramUnitBytes }

// forwardDatagram sends the app's next datagram to its destination, and returns its cost.
func (r *datagramRelay) forwardDatagram() (unitCount int) {
	buffer := datagramBuffers.Get().(*[maxDatagramBytes]byte)
	defer datagramBuffers.Put(buffer)
	control := make([]byte, unix.CmsgSpace(unix.SizeofSockaddrInet4))
	length, controlLength, _, source, err := r.socket.(*net.UDPConn).ReadMsgUDPAddrPort(buffer[:], control)
	messages, _ := unix.ParseSocketControlMessage(control[:controlLength]) // The kernel wrote them.
	owner := r.endpoint.assignment.Load()
	newDropCount := r.countNewDrops() // also without an owner, so that the next one is not told
	if err != nil || len(messages) == 0 || owner == nil || owner.IsIsolated {
		return 1
	}
	if newDropCount > 0 {
		owner.writeNotice("datagrams were dropped: the instance sends more than %d a second, or too many at once", datagramsPerSecond)
	}
	address, _ := unix.ParseOrigDstAddr(&messages[0])
	destination, isIPv4 := address.(*unix.SockaddrInet4)
	if !isIPv4 {
		return 1
	}
	key := flow{source: source, destination: netip.AddrPortFrom(netip.AddrFrom4(destination.Addr), uint16(destination.Port))}
	remote, unitCount := r.findSocket(key), countDatagramUnits(length)
	if remote == nil {
		unitCount += datagramsPerSecond / transfersPerSecond
		if remote, err = r.openFlow(owner, key); err != nil {
			owner.writeNotice("a datagram to %s was dropped: %v", key.destination, err)
			r.endpoint.sendPacket(key.encodePortUnreachable())
			return unitCount
		}
	}
	if _, err := remote.Write(buffer[:length]); errors.Is(err, unix.ECONNREFUSED) {
		r.endpoint.sendPacket(key.encodePortUnreachable())
		_, _ = remote.Write(buffer[:length]) // The error was that of an earlier datagram.
	}
	return unitCount
}

// countNewDrops returns how many datagrams have overflowed the socket's queue since the last call.
func (r *datagramRelay) countNewDrops() (count uint32) {
	poller, err := r.socket.(*net.UDPConn).SyscallConn()
	if err != nil {
		return 0
	}
	_ = poller.Control(func(descriptor uintptr) { // fails after Close
		var counters [unix.SK_MEMINFO_VARS]uint32
		size := uint32(unsafe.Sizeof(counters))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			count, r.dropCount = counters[unix.SK_MEMINFO_DROPS]-r.dropCount, counters[unix.SK_MEMINFO_DROPS]
		}
	})
	return count
}

// findSocket returns nil if key has no flow.
func (r *datagramRelay) findSocket(key flow) *net.UDPConn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	existing := r.flows[key]
	if existing == nil {
		return nil
	}
	existing.recordUseLocked()
	return existing.remote
}

func (f *datagramFlow) recordUseLocked() {
	f.lastUseTime = time.Now()
	_ = f.remote.SetReadDeadline(f.lastUseTime.Add(datagramFlowTimeout)) // fails after Close
}

func (r *datagramRelay) openFlow(owner *assignment, key flow) (*net.UDPConn, error) {
	proxy := r.endpoint.proxy
	// Routers accept only TCP on their public ports.
	destination, err := proxy.translateDestination(key.destination, &Cluster{Nodes: proxy.cluster.Load().Nodes})
	if err != nil {
		return nil, err
	}
	port := portOwner{project: owner.Project} // A UDP socket's port is shared with no other destination.
	if !proxy.ports.tryAcquire(port) {
		return nil, errors.New("the project has reached its share of the host's source ports")
	}
	if !proxy.config.Descriptors.TryAcquire(owner.Project, 1) {
		proxy.ports.release(port)
		return nil, errors.New("the project has reached its share of the host's descriptors")
	}
	release := func() {
		proxy.ports.release(port)
		proxy.config.Descriptors.Release(owner.Project, 1)
	}
	remote, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		release()
		return nil, err
	}
	_ = remote.SetReadBuffer(replyQueueBytes) // fails after Close
	opened := &datagramFlow{flow: key, remote: remote}
	r.addFlow(opened)
	r.endpoint.activity.recordEvent(func() {})
	r.goroutineCount.Add(1)
	r.endpoint.goroutines.Go(func() {
		defer r.goroutineCount.Add(-1)
		defer release()
		defer r.removeFlow(opened)
		defer context.AfterFunc(owner.dialContext, func() { r.removeFlow(opened) })()
		r.relayReplies(opened)
	})
	return remote, nil
}

func (r *datagramRelay) addFlow(added *datagramFlow) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.flows) == maxDatagramFlows {
		oldest := slices.MinFunc(slices.Collect(maps.Values(r.flows)), func(a, b *datagramFlow) int {
			return a.lastUseTime.Compare(b.lastUseTime)
		})
		delete(r.flows, oldest.flow)
		oldest.remote.Close()
	}
	added.recordUseLocked()
	r.flows[added.flow] = added
}

func (r *datagramRelay) removeFlow(removed *datagramFlow) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.flows[removed.flow] == removed {
		delete(r.flows, removed.flow)
	}
	removed.remote.Close()
}

// relayReplies returns when f is closed or has timed out. It holds no buffer while it waits.
func (r *datagramRelay) relayReplies(f *datagramFlow) {
	poller, err := f.remote.SyscallConn()
	for err == nil {
		var packet []byte
		err = poller.Read(func(descriptor uintptr) (isDone bool) {
			buffer := datagramBuffers.Get().(*[maxDatagramBytes]byte)
			defer datagramBuffers.Put(buffer)
			length, err := unix.Read(int(descriptor), buffer[:])
			if err == nil {
				packet = f.encodeReply(buffer[:length])
			} else if errors.Is(err, unix.ECONNREFUSED) {
				packet = f.encodePortUnreachable()
			}
			return !errors.Is(err, unix.EAGAIN)
		})
		if packet != nil {
			r.endpoint.sendPacket(packet)
			time.Sleep(r.replyLimiter.ReserveN(time.Now(), countDatagramUnits(len(packet))).Delay())
		}
	}
}
