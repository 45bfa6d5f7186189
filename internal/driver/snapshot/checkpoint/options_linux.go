package checkpoint

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// savedSocketOptions lists the options that an app without capabilities can both set and
// read, by their value in a new socket of a new network namespace.
var savedSocketOptions = []struct {
	level          int
	defaultValue   int32
	isDatagramOnly bool // a stream socket reports the option, and refuses to set it
	names          []int
}{
	{level: unix.SOL_SOCKET, names: []int{
		unix.SO_REUSEADDR, unix.SO_REUSEPORT, unix.SO_KEEPALIVE, unix.SO_BROADCAST, unix.SO_OOBINLINE, unix.SO_DONTROUTE,
		unix.SO_PASSCRED, unix.SO_PASSSEC, unix.SO_PASSPIDFD, unix.SO_LINGER, unix.SO_RCVTIMEO, unix.SO_SNDTIMEO,
		unix.SO_TIMESTAMP, unix.SO_TIMESTAMPNS, unix.SO_TIMESTAMPING, unix.SO_PRIORITY, unix.SO_NO_CHECK, unix.SO_RXQ_OVFL,
		unix.SO_SELECT_ERR_QUEUE, unix.SO_ZEROCOPY, unix.SO_BINDTOIFINDEX,
	}},
	{level: unix.SOL_SOCKET, defaultValue: 1, names: []int{unix.SO_RCVLOWAT}},
	{level: unix.SOL_SOCKET, defaultValue: -1, names: []int{unix.SO_PEEK_OFF, unix.SO_MAX_PACING_RATE}},
	{level: unix.SOL_TCP, names: []int{
		unix.TCP_NODELAY, unix.TCP_CORK, unix.TCP_DEFER_ACCEPT, unix.TCP_USER_TIMEOUT, unix.TCP_FASTOPEN, unix.TCP_FASTOPEN_CONNECT,
		unix.TCP_NOTSENT_LOWAT, unix.TCP_WINDOW_CLAMP, unix.TCP_THIN_LINEAR_TIMEOUTS, unix.TCP_SAVE_SYN, unix.TCP_INQ,
	}},
	{level: unix.SOL_TCP, defaultValue: 7200, names: []int{unix.TCP_KEEPIDLE}},
	{level: unix.SOL_TCP, defaultValue: 75, names: []int{unix.TCP_KEEPINTVL}},
	{level: unix.SOL_TCP, defaultValue: 9, names: []int{unix.TCP_KEEPCNT}},
	{level: unix.SOL_TCP, defaultValue: 6, names: []int{unix.TCP_SYNCNT}},
	{level: unix.SOL_TCP, defaultValue: 60, names: []int{unix.TCP_LINGER2}},
	{level: unix.SOL_TCP, defaultValue: 536, names: []int{unix.TCP_MAXSEG}},
	{level: unix.SOL_UDP, names: []int{unix.UDP_CORK, unix.UDP_SEGMENT, unix.UDP_GRO}},
	{level: unix.SOL_IP, names: []int{
		unix.IP_PKTINFO, unix.IP_RECVERR, unix.IP_TOS, unix.IP_FREEBIND, unix.IP_RECVTOS, unix.IP_RECVTTL, unix.IP_RECVOPTS,
		unix.IP_RECVORIGDSTADDR, unix.IP_MINTTL, unix.IP_BIND_ADDRESS_NO_PORT,
	}},
	{level: unix.SOL_IP, defaultValue: 1, names: []int{unix.IP_MTU_DISCOVER}},
	{level: unix.SOL_IP, defaultValue: 64, names: []int{unix.IP_TTL}},
	{level: unix.SOL_IP, isDatagramOnly: true, names: []int{unix.IP_MULTICAST_IF}},
	{level: unix.SOL_IP, defaultValue: 1, isDatagramOnly: true, names: []int{unix.IP_MULTICAST_TTL, unix.IP_MULTICAST_LOOP, unix.IP_MULTICAST_ALL}},
	{level: unix.SOL_IPV6, names: []int{
		unix.IPV6_V6ONLY, unix.IPV6_RECVPKTINFO, unix.IPV6_RECVERR, unix.IPV6_RECVTCLASS, unix.IPV6_RECVHOPLIMIT, unix.IPV6_TCLASS, unix.IPV6_DONTFRAG,
	}},
	{level: unix.SOL_IPV6, defaultValue: 1, names: []int{unix.IPV6_MTU_DISCOVER}},
	{level: unix.SOL_IPV6, defaultValue: 64, names: []int{unix.IPV6_UNICAST_HOPS}},
	{level: unix.SOL_IPV6, isDatagramOnly: true, names: []int{unix.IPV6_MULTICAST_IF}},
	{level: unix.SOL_IPV6, defaultValue: 1, isDatagramOnly: true, names: []int{unix.IPV6_MULTICAST_HOPS, unix.IPV6_MULTICAST_LOOP}},
}

// readSocketOption fills value, and returns the option's size. An option that does not apply to the socket has size 0.
func readSocketOption(descriptor, level, name int, value []byte) int {
	size := uint32(len(value))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), uintptr(level), uintptr(name),
		uintptr(unsafe.Pointer(unsafe.SliceData(value))), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0
	}
	return int(size)
}

// readSocketOptions returns the options that differ from those of a new socket.
func readSocketOptions(descriptor, socketType int) (options []image.SocketOption) {
	for _, group := range savedSocketOptions {
		if group.isDatagramOnly && socketType != unix.SOCK_DGRAM {
			continue
		}
		var defaultValue [16]byte
		binary.LittleEndian.PutUint64(defaultValue[:], uint64(group.defaultValue))
		for _, name := range group.names {
			var value [16]byte
			if size := readSocketOption(descriptor, group.level, name, value[:]); !bytes.Equal(value[:size], defaultValue[:size]) {
				options = append(options, image.SocketOption{Level: group.level, Name: name, Value: value[:size]})
			}
		}
	}
	return append(options, readBufferSizes(descriptor)...)
}

// readBufferSizes returns only the sizes that the app has set, because setting one disables its automatic tuning.
func readBufferSizes(descriptor int) (options []image.SocketOption) {
	locks, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK) // every socket has it
	for bit, name := range []int{unix.SO_SNDBUF, unix.SO_RCVBUF} {
		if size, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, name); err == nil && locks&(1<<bit) != 0 {
			value := binary.LittleEndian.AppendUint32(nil, uint32(size/2)) // the kernel doubles it
			options = append(options, image.SocketOption{Level: unix.SOL_SOCKET, Name: name, Value: value})
		}
	}
	return options
}

// hasSocketFilter passes no buffer, for which the kernel reports the filter's length.
func hasSocketFilter(descriptor int) bool {
	return readSocketOption(descriptor, unix.SOL_SOCKET, unix.SO_GET_FILTER, nil) > 0
}
