package testbed

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// clientIndex is the bridge's own address in a network. Machines follow it, and then the proxy and a clone.
	clientIndex         = 1
	sourceAddressOffset = 12 // in an IPv4 header
)

var networkCount, linkCount atomic.Int32

// network is one cluster's bridge and subnet. Neighbor entries are permanent,
// so that a machine that is off stays silent and never causes EHOSTUNREACH.
type network struct {
	number    int32
	lastIndex int
	bridge    netlink.Link
}

func newNetwork(machineCount int) (*network, error) {
	n := &network{number: networkCount.Add(1), lastIndex: clientIndex + machineCount + 2}
	n.bridge = &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprint("bridge", n.number), HardwareAddr: n.formatMAC(clientIndex)}}
	if err := netlink.LinkAdd(n.bridge); err != nil {
		return nil, fmt.Errorf("create a bridge: %w", err)
	}
	return n, n.configureLink(n.bridge, clientIndex)
}

func (n *network) getProxyIndex() int { return n.lastIndex - 1 }
func (n *network) getCloneIndex() int { return n.lastIndex }

func (n *network) formatIP(index int) net.IP {
	return net.IP{10, byte(n.number >> 8), byte(n.number), byte(index)}
}

func (n *network) formatMAC(index int) net.HardwareAddr {
	return append(net.HardwareAddr{2, 0}, n.formatIP(index)...)
}

func newLinkReference(name string) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: name}}
}

// configureLink acts in the namespace of the calling thread.
func (n *network) configureLink(link netlink.Link, ownIndex int) error {
	err := errors.Join(netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: n.formatIP(ownIndex), Mask: net.CIDRMask(24, 32)}}), netlink.LinkSetUp(link))
	for index := clientIndex; index <= n.lastIndex && err == nil; index++ {
		err = netlink.NeighSet(&netlink.Neigh{LinkIndex: link.Attrs().Index, State: netlink.NUD_PERMANENT, IP: n.formatIP(index), HardwareAddr: n.formatMAC(index)})
	}
	return err
}

// runOnOwnThread calls function on a thread that ends with it, so function may change the thread's namespaces.
func runOnOwnThread(function func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- function()
	}()
	return <-result
}

// stack is a machine's network namespace for one boot.
type stack struct {
	namespace  *os.File
	bridgePort netlink.Link
}

func (n *network) createStack(index int) (*stack, error) {
	s := &stack{}
	err := runOnOwnThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			s.namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	s.bridgePort = &netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprint("port", linkCount.Add(1)), MasterIndex: n.bridge.Attrs().Index, Flags: net.FlagUp},
		PeerName:  "eth0", PeerHardwareAddr: n.formatMAC(index), PeerNamespace: netlink.NsFd(s.namespace.Fd()),
	}
	if err := netlink.LinkAdd(s.bridgePort); err != nil {
		return nil, fmt.Errorf("create a veth pair: %w", err)
	}
	return s, s.runInside(func() error {
		return errors.Join(netlink.LinkSetUp(newLinkReference("lo")), n.configureLink(newLinkReference("eth0"), index))
	})
}

func (s *stack) runInside(function func() error) error {
	return runOnOwnThread(func() error {
		if err := unix.Setns(int(s.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter a network namespace: %w", err)
		}
		return function()
	})
}

// setBlockedSources drops packets on arrival, so that their sender gets no error.
func (s *stack) setBlockedSources(sources []net.IP) error {
	connection, err := nftables.New(nftables.WithNetNSFd(int(s.namespace.Fd())))
	if err != nil {
		return err
	}
	table := connection.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "partition"})
	chain := connection.AddChain(&nftables.Chain{Table: table, Name: "input", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter})
	connection.FlushChain(chain)
	for _, source := range sources {
		connection.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: sourceAddressOffset, Len: net.IPv4len},
			&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: source},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}})
	}
	return connection.Flush()
}
