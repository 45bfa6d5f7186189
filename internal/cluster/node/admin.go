package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// ErrReplacingSnapshots is why a host that already takes requests is not ready.
var ErrReplacingSnapshots = errors.New("the host is replacing its snapshots, because its compatibility class changed")

// ServeAdmin serves /metrics, /healthz, /readyz and /debug/pprof/ on
// c.AdminListen until ctx ends. /metrics has the role's metrics beside those of
// the Go runtime and the process. checkReady returns why the node is not ready.
func (c *Config) ServeAdmin(ctx context.Context, metrics prometheus.Gatherer, checkReady func() error) error {
	if c.AdminListen == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := net.Listen("tcp", c.AdminListen)
	if err != nil {
		return fmt.Errorf("--admin-listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, metrics}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return ServeHTTP(ctx, listener, mux)
}
