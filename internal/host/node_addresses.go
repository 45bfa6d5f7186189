package host

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
)

const (
	// nameRefreshInterval is how often the nodes that advertise a DNS name are resolved again.
	nameRefreshInterval = 10 * time.Minute
	// nameRetryInterval applies to names that have never resolved.
	nameRetryInterval  = 5 * time.Second
	maxParallelLookups = 16
)

// nodeAddresses converts the addresses that the feed announces into an egress.Cluster.
type nodeAddresses struct {
	publish    func(*egress.Cluster)
	lookUpName func(ctx context.Context, network, name string) ([]netip.Addr, error)
	hasNewName chan struct{}

	mutex       sync.Mutex
	controllers []string
	nodes       map[string]*clusterv1.NodeAddresses // by node name
	resolved    map[string][]netip.Addr             // by DNS name; nil until a lookup succeeds
}

func newNodeAddresses(controllers []string, publish func(*egress.Cluster)) *nodeAddresses {
	addresses := &nodeAddresses{
		publish: publish, lookUpName: net.DefaultResolver.LookupNetIP, hasNewName: make(chan struct{}, 1),
		nodes: map[string]*clusterv1.NodeAddresses{},
	}
	addresses.applyMessage(&clusterv1.FeedUpdate{Controllers: controllers})
	return addresses
}

// applyMessage publishes IP addresses before it returns, and leaves DNS names to followNames.
func (a *nodeAddresses) applyMessage(message *clusterv1.FeedUpdate) {
	if len(message.Controllers)+len(message.NodeAddresses) == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(message.Controllers) > 0 {
		a.controllers = message.Controllers
	}
	for _, node := range message.NodeAddresses {
		a.nodes[node.Name] = node
	}
	a.publishLocked()
}

func (a *nodeAddresses) publishLocked() {
	cluster := &egress.Cluster{Nodes: map[netip.Addr]bool{}, PublicListeners: map[netip.AddrPort]bool{}}
	previous := a.resolved
	a.resolved = map[string][]netip.Addr{}
	addListeners := func(listeners []string, isPublic bool) {
		for _, listener := range listeners {
			host, portText, _ := net.SplitHostPort(listener)
			port, err := strconv.ParseUint(portText, 10, 16)
			if err != nil {
				continue
			}
			for _, address := range a.findAddressesLocked(host, previous) {
				cluster.Nodes[address.Unmap()] = true
				if isPublic {
					cluster.PublicListeners[netip.AddrPortFrom(address.Unmap(), uint16(port))] = true
				}
			}
		}
	}
	addListeners(a.controllers, false)
	for _, node := range a.nodes {
		addListeners(node.PrivateListeners, false)
		addListeners(node.PublicListeners, true)
	}
	a.publish(cluster)
}

// findAddressesLocked copies the entry of a DNS name from previous to a.resolved.
func (a *nodeAddresses) findAddressesLocked(host string, previous map[string][]netip.Addr) []netip.Addr {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}
	}
	addresses, isKnown := previous[host]
	a.resolved[host] = addresses
	if !isKnown {
		select {
		case a.hasNewName <- struct{}{}:
		default:
		}
	}
	return addresses
}

// followNames resolves DNS names until ctx ends. A name keeps its addresses after a failure.
func (a *nodeAddresses) followNames(ctx context.Context) error {
	var retry <-chan time.Time
	for refreshes := time.Tick(nameRefreshInterval); ; {
		isRefresh := false
		select {
		case <-ctx.Done():
			return nil
		case <-refreshes:
			isRefresh = true
		case <-a.hasNewName:
		case <-retry:
		}
		if a.resolveNames(ctx, isRefresh) != nil {
			retry = time.After(nameRetryInterval)
		}
	}
}

func (a *nodeAddresses) resolveNames(ctx context.Context, includesResolved bool) error {
	a.mutex.Lock()
	names := slices.DeleteFunc(slices.Collect(maps.Keys(a.resolved)), func(name string) bool { return !includesResolved && a.resolved[name] != nil })
	a.mutex.Unlock()
	results := make([][]netip.Addr, len(names))
	var lookups errgroup.Group
	lookups.SetLimit(maxParallelLookups)
	for index, name := range names {
		lookups.Go(func() (err error) {
			results[index], err = a.lookUpName(ctx, "ip", name)
			return err
		})
	}
	err := lookups.Wait()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, name := range names {
		if len(results[index]) > 0 {
			a.resolved[name] = results[index]
		}
	}
	a.publishLocked()
	return err
}
