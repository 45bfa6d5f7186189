package router

import (
	"net/http"
	"sync"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/router/routing"
)

// hostClients keeps one RPC client for each host that has been called. It is safe for concurrent use.
type hostClients struct {
	identity *pki.Identity
	clients  sync.Map // host name to *http.Client
}

// getClient returns the arguments for the constructor of a Connect client.
func (c *hostClients) getClient(host *routing.Host) (client *http.Client, baseURL string) {
	cached, isFound := c.clients.Load(host.Name)
	if !isFound {
		cached, _ = c.clients.LoadOrStore(host.Name, node.NewRPCClient(c.identity, pki.RoleHost, host.Name))
	}
	return cached.(*http.Client), node.FormatRPCURL(host.GetRecord().GetClusterAddress())
}
