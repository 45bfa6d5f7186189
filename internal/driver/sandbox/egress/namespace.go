//go:build linux

package egress

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	loopbackIndex = 1
	loopbackOctet = 127 // the first of an address
)

// proxyAddress is where the host listens in each namespace, both as the name
// server and as the target of the transparent-proxy rule. An app cannot bind a
// port below 1024, so it never conflicts with the app's listeners.
var proxyAddress = netip.MustParseAddrPort("127.0.0.53:53")

func encodeRequest(messageType, flags int, parts ...nl.NetlinkRequestData) []byte {
	request := nl.NewNetlinkRequest(messageType, flags)
	for _, part := range parts {
		request.AddData(part)
	}
	return request.Serialize()
}

// EnableLoopback brings up the loopback device of the namespace of routeSocket.
func EnableLoopback(routeSocket int) error {
	link := nl.NewIfInfomsg(unix.AF_UNSPEC)
	link.Index, link.Flags, link.Change = loopbackIndex, unix.IFF_UP, unix.IFF_UP
	if err := sendRequests(routeSocket, encodeRequest(unix.RTM_NEWLINK, 0, link)); err != nil {
		return fmt.Errorf("enable the loopback device: %w", err)
	}
	return nil
}

// encodeRoutes returns the requests that make every address local, except for prohibited ones.
func encodeRoutes(prohibited []netip.Prefix) []byte {
	// getaddrinfo with AI_ADDRCONFIG requires an address other than 127.0.0.1.
	address := nl.NewIfAddrmsg(unix.AF_INET)
	address.Index, address.Prefixlen, address.Scope = loopbackIndex, 32, unix.RT_SCOPE_HOST
	requests := encodeRequest(unix.RTM_NEWADDR, unix.NLM_F_CREATE, address,
		nl.NewRtAttr(unix.IFA_LOCAL, proxyAddress.Addr().AsSlice()))

	route := nl.NewRtMsg()
	route.Family, route.Type, route.Scope = unix.AF_INET, unix.RTN_LOCAL, unix.RT_SCOPE_HOST
	requests = append(requests, encodeRequest(unix.RTM_NEWROUTE, unix.NLM_F_CREATE, route,
		nl.NewRtAttr(unix.RTA_OIF, nl.Uint32Attr(loopbackIndex)),
		nl.NewRtAttr(unix.RTA_PRIORITY, nl.Uint32Attr(1)), // a prohibited 0.0.0.0/0 takes precedence
		nl.NewRtAttr(unix.RTA_PREFSRC, []byte{127, 0, 0, 1}))...)
	for _, network := range prohibited {
		route := nl.NewRtMsg()
		route.Family, route.Type, route.Dst_len = unix.AF_INET, unix.RTN_PROHIBIT, uint8(network.Bits())
		requests = append(requests, encodeRequest(unix.RTM_NEWROUTE, unix.NLM_F_CREATE, route,
			nl.NewRtAttr(unix.RTA_DST, network.Addr().AsSlice()))...)
	}
	return requests
}

// encodeRuleset returns the nftables batch for the rules
//
//	ip daddr != 127.0.0.0/8 meta l4proto tcp tproxy to 127.0.0.53:53
//	ip daddr != 127.0.0.0/8 meta l4proto udp meta mark 0 tproxy to 127.0.0.53:54
//
// The host's own replies have approvalMark.
// Unlike NAT, tproxy needs no connection tracking, which would slow every request.
func encodeRuleset() ([]byte, error) {
	// The library cannot use a socket of another namespace without privileges,
	// so its transport is replaced by one that records the batch.
	var batch []byte
	connection, err := nftables.New(nftables.WithTestDial(func(messages []netlink.Message) ([]netlink.Message, error) {
		for _, message := range messages {
			encoded, err := message.MarshalBinary()
			if err != nil {
				return nil, err
			}
			batch = append(batch, encoded...)
		}
		return messages, nil
	}))
	if err != nil {
		return nil, err
	}
	table := connection.AddTable(&nftables.Table{Name: "cirrus", Family: nftables.TableFamilyIPv4})
	chain := connection.AddChain(&nftables.Chain{
		Name: "egress", Table: table, Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityMangle,
	})
	addRule := func(protocol byte, target netip.AddrPort, conditions ...expr.Any) {
		connection.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: slices.Concat([]expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: ipDestinationOffset, Len: 1},
			&expr.Cmp{Register: 1, Op: expr.CmpOpNeq, Data: []byte{loopbackOctet}},
			&expr.Meta{Register: 1, Key: expr.MetaKeyL4PROTO},
			&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: []byte{protocol}},
		}, conditions, []expr.Any{
			&expr.Immediate{Register: 1, Data: target.Addr().AsSlice()},
			&expr.Immediate{Register: 2, Data: binary.BigEndian.AppendUint16(nil, target.Port())},
			&expr.TProxy{Family: unix.NFPROTO_IPV4, RegAddr: 1, RegPort: 2},
		})})
	}
	addRule(unix.IPPROTO_TCP, proxyAddress)
	addRule(unix.IPPROTO_UDP, datagramAddress,
		&expr.Meta{Register: 1, Key: expr.MetaKeyMARK}, &expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: make([]byte, 4)})
	if err := connection.Flush(); err != nil {
		return nil, fmt.Errorf("encode the nftables ruleset: %w", err)
	}
	return batch, nil
}

// sendRequests sends netlink requests and returns the first error. The kernel
// handles them during the write, so every reply is queued when it returns.
func sendRequests(socket int, requests []byte) error {
	if _, err := unix.Write(socket, requests); err != nil {
		return err
	}
	var reply [unix.SizeofNlMsghdr + 4]byte // the rest of each datagram is discarded
	for {
		_, _, err := unix.Recvfrom(socket, reply[:], unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
		code := int32(binary.NativeEndian.Uint32(reply[unix.SizeofNlMsghdr:]))
		if binary.NativeEndian.Uint16(reply[4:]) == unix.NLMSG_ERROR && code != 0 {
			return unix.Errno(-code)
		}
	}
}
