package controller

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
)

var (
	nodesMetric = prometheus.NewDesc("cirrus_controller_nodes",
		"Hosts and routers by state: active, draining, unhealthy, suspect, fenced or dead.", []string{"role", "state"}, nil)
	unavailableShardsMetric = prometheus.NewDesc("cirrus_controller_unavailable_shards", "Shards whose home is not an active, healthy host.", nil, nil)
)

// nodeCollector exports the state of the cluster from the mirror, so every controller has the same series.
type nodeCollector struct{ store *store.Store }

func (c nodeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- nodesMetric
	descriptions <- unavailableShardsMetric
}

func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	counts := map[[2]string]int{}
	for _, record := range c.store.Nodes.List() {
		counts[[2]string{strings.ToLower(strings.TrimPrefix(record.Role.String(), "NODE_ROLE_")), formatNodeState(record)}]++
	}
	for _, role := range []string{"host", "router"} {
		for _, state := range []string{"active", "draining", "unhealthy", "suspect", "fenced", "dead"} {
			metrics <- prometheus.MustNewConstMetric(nodesMetric, prometheus.GaugeValue, float64(counts[[2]string{role, state}]), role, state)
		}
	}
	unavailableCount := c.store.Cluster.Get(store.SingletonKey).GetShardCount()
	for _, shard := range c.store.Shards.List() {
		if state := formatNodeState(c.store.Nodes.Get(shard.Home)); unavailableCount > 0 && (state == "active" || state == "draining") {
			unavailableCount--
		}
	}
	metrics <- prometheus.MustNewConstMetric(unavailableShardsMetric, prometheus.GaugeValue, float64(unavailableCount))
}

func formatNodeState(record *clusterv1.NodeRecord) string {
	switch state := membership.State(record.GetState()); {
	case state == membership.Active && record.Problem != "":
		return "unhealthy"
	case state == membership.Active && record.Draining:
		return "draining"
	default:
		return state.String()
	}
}

// registerAPICertificate exports the expiry of --api-certificate, which the API reads at each handshake.
func (c *controller) registerAPICertificate() {
	if path := c.config.APICertificateFile; path != "" {
		c.metrics.MustRegister(node.NewFileExpiryMetric(path, func() time.Time {
			pair, _ := tls.LoadX509KeyPair(path, c.config.APIKeyFile)
			return cmp.Or(pair.Leaf, &x509.Certificate{}).NotAfter
		}))
	}
}
