package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/pires/go-proxyproto"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/cluster/pki"
)

// ErrReplacingSnapshots is why a host that already takes requests is not ready.
var ErrReplacingSnapshots = errors.New("the host is replacing its snapshots, because its compatibility class changed")

// ServeAdmin serves /healthz and /readyz on c.HealthListen, and those with /metrics and /debug/pprof/ on c.AdminListen,
// until ctx ends. /metrics has the role's metrics beside those of the Go runtime and the process.
// checkReady returns why the node is not ready.
//
// It also reports the end of the start to systemd, so the caller validates its flags and binds its other listeners first.
// That report cannot wait for checkReady, which fails for as long as a node is drained or lacks its peers.
func (c *Config) ServeAdmin(ctx context.Context, metrics prometheus.Gatherer, checkReady func() error) error {
	servers, ctx := errgroup.WithContext(ctx)
	for _, endpoint := range []struct {
		flag, address string
		handler       http.Handler
	}{
		{"--admin-listen", c.AdminListen, c.newAdminMux(metrics, checkReady)},
		{"--health-listen", c.HealthListen, newHealthMux(checkReady)},
	} {
		if endpoint.address == "" {
			continue
		}
		listener, err := net.Listen("tcp", endpoint.address)
		if err != nil {
			return fmt.Errorf("%s: %w", endpoint.flag, err)
		}
		defer listener.Close()
		// A load balancer that sends a PROXY header does so on health checks too. No handler uses the client's address.
		allowHeader := func(proxyproto.ConnPolicyOptions) (proxyproto.Policy, error) { return proxyproto.IGNORE, nil }
		servers.Go(func() error {
			return ServeHTTP(ctx, &proxyproto.Listener{Listener: listener, ConnPolicy: allowHeader}, endpoint.handler)
		})
	}
	if _, err := daemon.SdNotify(true, daemon.SdNotifyReady); err != nil {
		slog.Warn("cannot report the start to systemd", "error", err)
	}
	<-ctx.Done()
	return servers.Wait()
}

func newHealthMux(checkReady func() error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}

func (c *Config) newAdminMux(metrics prometheus.Gatherer, checkReady func() error) *http.ServeMux {
	processMetrics := prometheus.DefaultGatherer
	if c.Identity.Role != pki.RoleController { // etcd's packages add their series to the default registry of every role.
		registry := prometheus.NewRegistry()
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		processMetrics = registry
	}
	mux := newHealthMux(checkReady)
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{processMetrics, metrics}, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
