// Package routertest runs a router's data path against scripted hosts, for the tests of the router's packages.
package routertest

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/router/activator"
	"cirrus.example/cirrus/internal/router/certificates"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/ingress"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// WaitTimeout bounds each wait of a test.
const WaitTimeout = 30 * time.Second

// Fixture is a router's whole data path, three real forwarders whose admission
// decisions are scripted, and one app. Hosts[0] is the home of every service.
type Fixture struct {
	T           testing.TB
	Ingress     *ingress.Ingress
	Dispatchers *dispatch.Group
	Listeners   ingress.Listeners
	Table       routing.Table
	metrics     *prometheus.Registry
	Hosts       []*ScriptedHost
	AppCalls    atomic.Int64
	LostCount   atomic.Int64
	Options     ingress.Options
	Limits      activator.Limits
	Dispatch    dispatch.Config
	MaxClients  int64
}

// Start applies configure to a Fixture and starts it, with handler as the app.
func Start(t testing.TB, handler http.HandlerFunc, configure ...func(*Fixture)) *Fixture {
	issue := pkitest.NewIssuer(t)
	identity := issue(pki.RoleRouter, "router")
	f := &Fixture{T: t, metrics: prometheus.NewRegistry(), Limits: activator.DefaultLimits, Options: ingress.Options{HeaderTimeout: WaitTimeout, IdleTimeout: time.Hour}}
	f.Dispatch = dispatch.Config{
		Table:             &f.Table,
		Hello:             session.Hello{Name: "router"},
		GetHostTLS:        func(name string) *tls.Config { return identity.ClientTLS(pki.RoleHost, name) },
		RecordLostRequest: func(string, string) { f.LostCount.Add(1) },
		SessionBudget:     1, // so that connections move between the loops
		WaitTimeout:       WaitTimeout,
		SessionTimeouts:   session.Timeouts{Silence: 5 * time.Second},
	}
	for _, apply := range configure {
		apply(f)
	}
	app := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.AppCalls.Add(1)
		handler(w, r)
	}))
	t.Cleanup(app.Close)
	update := &clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{Domain: "localhost", ShardCount: 1},
		Shards:  []*clusterv1.ShardRecord{{Home: "host-0", Standby: "host-1", Replicas: []string{"host-2", "host-1", "host-0"}}},
	}
	for index := range 3 {
		f.Hosts = append(f.Hosts, startHost(t, issue(pki.RoleHost, fmt.Sprint("host-", index)), app.Listener.Addr().(*net.TCPAddr).Port))
		update.Nodes = append(update.Nodes, f.Hosts[index].Record)
	}
	f.Table.Apply(update)
	f.startRouter()
	t.Cleanup(f.waitUntilReleased)
	return f
}

func (f *Fixture) startRouter() {
	loops, err := reactor.NewGroup(2)
	require.NoError(f.T, err)
	f.T.Cleanup(loops.Close)
	f.Dispatch.Buffer = activator.NewBuffer(f.Limits)
	f.Dispatchers = dispatch.NewGroup(loops.Loops(), f.Dispatch)
	f.metrics.MustRegister(f.Dispatch.Buffer, f.Dispatchers)
	connections, err := ingress.NewConnectionCounter(f.MaxClients, f.metrics)
	require.NoError(f.T, err)
	store, err := certificates.NewStore(certificates.Options{}, &f.Table, nil, nil)
	require.NoError(f.T, err)
	if f.Listeners.Plain == nil {
		f.Listeners, err = ingress.Listen("127.0.0.1:0", "127.0.0.1:0")
		require.NoError(f.T, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	f.T.Cleanup(cancel)
	f.Ingress, err = ingress.Start(ctx, ingress.Config{Options: f.Options, Loops: loops, Dispatchers: f.Dispatchers, Connections: connections, TLS: store.BuildTLSConfig()}, f.Listeners)
	require.NoError(f.T, err)
}

// SetHome makes home the only host of the shard.
func (f *Fixture) SetHome(home *ScriptedHost) {
	f.Table.Apply(&clusterclient.Update{Shards: []*clusterv1.ShardRecord{{Home: home.Record.Name}}})
}

// waitUntilReleased ends every test: nothing may remain once the clients have closed.
func (f *Fixture) waitUntilReleased() {
	for _, name := range []string{"connections", "open_requests", "buffer_requests", "buffer_bytes"} {
		f.WaitForMetric(name, 0)
	}
	for _, host := range f.Hosts {
		f.WaitForCount(&host.LeaseCount, 0)
	}
}

// ReadMetric returns the sum of the series of cirrus_router_NAME, or -1 if there is none.
func (f *Fixture) ReadMetric(name string) (sum float64) {
	families, _ := f.metrics.Gather()
	for _, family := range families {
		if family.GetName() == "cirrus_router_"+name {
			for _, metric := range family.Metric {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
			return sum
		}
	}
	return -1
}

// WaitForMetric waits until ReadMetric(name) returns expected.
func (f *Fixture) WaitForMetric(name string, expected float64) {
	f.T.Helper()
	require.Eventually(f.T, func() bool { return f.ReadMetric(name) == expected }, WaitTimeout, 2*time.Millisecond, "metric %s is not %v", name, expected)
}

// WaitForCount waits until count equals expected.
func (f *Fixture) WaitForCount(count *atomic.Int64, expected int64) {
	f.T.Helper()
	require.Eventually(f.T, func() bool { return count.Load() == expected }, WaitTimeout, time.Millisecond)
}
