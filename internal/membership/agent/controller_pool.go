package agent

import (
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/membership/peer"
)

// controllerPool selects the controller to call. Nodes start at a random one,
// which spreads the load, and stay with it until it fails.
type controllerPool struct {
	config node.Config
	list   *controllerlist.List

	mutex           sync.Mutex
	selectedAddress string
	clients         map[string]*peer.Controller
}

func newControllerPool(config node.Config, list *controllerlist.List) *controllerPool {
	pool := &controllerPool{config: config, list: list, clients: map[string]*peer.Controller{}}
	addresses := list.ListAddresses()
	pool.selectedAddress = addresses[rand.IntN(len(addresses))]
	return pool
}

func (p *controllerPool) getSelected() (address string, client *peer.Controller) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if addresses := p.list.ListAddresses(); !slices.Contains(addresses, p.selectedAddress) {
		p.selectedAddress = addresses[rand.IntN(len(addresses))]
	}
	if p.clients[p.selectedAddress] == nil {
		p.clients[p.selectedAddress] = peer.NewController(p.config.Identity, p.selectedAddress)
	}
	return p.selectedAddress, p.clients[p.selectedAddress]
}

// selectNext selects the successor of failedAddress among the current
// controllers, unless another call has already changed the selection.
func (p *controllerPool) selectNext(failedAddress string) {
	addresses := p.list.ListAddresses()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.selectedAddress == failedAddress {
		p.selectedAddress = addresses[(slices.Index(addresses, failedAddress)+1)%len(addresses)]
	}
}

func (p *controllerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, client := range p.clients {
		client.Close()
	}
}
