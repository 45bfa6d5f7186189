package host

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/host/peers"
)

// serveRPC serves the cluster listener until ctx ends. The recovery services answer at once,
// because the controllers that the host waits for may need them in order to start. All other
// calls wait until componentsCreated is closed.
func (h *host) serveRPC(ctx context.Context, componentsCreated <-chan struct{}) error {
	waitForComponents := func(ctx context.Context) bool {
		select {
		case <-componentsCreated:
			return true
		case <-ctx.Done():
			return false
		}
	}
	getHandler := sync.OnceValue(h.newRPCHandler)
	mux := http.NewServeMux()
	h.controllers.RegisterRecoveryServices(mux, pki.RoleHost)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if waitForComponents(r.Context()) {
			getHandler().ServeHTTP(w, r)
		}
	})
	return node.ServeRPC(ctx, h.clusterListener, h.config.Identity, mux, node.Protocol{Name: peers.ProtocolName, Serve: func(connection *tls.Conn) {
		if waitForComponents(ctx) {
			h.network.NewProtocol().Serve(connection)
		}
	}})
}
