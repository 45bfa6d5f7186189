// Package startup postpones work that only nodes need, so that client commands start faster.
//
// Go initializes packages in the order of their import paths once their imports are
// initialized, so this package precedes etcd's. Otherwise it would merely have no effect.
// See journal/177-command-start.md.
package startup

import (
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
)

// clientGCPercent raises the smallest heap goal from 4 MB, which package initialization exceeds, to 8 MB.
const clientGCPercent = 200

// deferredRegisterer holds back etcd's collectors, each of whose registrations switches threads twice.
type deferredRegisterer struct {
	prometheus.Registerer
	collectors []prometheus.Collector
}

func (r *deferredRegisterer) MustRegister(collectors ...prometheus.Collector) {
	r.collectors = append(r.collectors, collectors...)
}

var (
	registerer        = &deferredRegisterer{Registerer: prometheus.DefaultRegisterer}
	originalGCPercent = debug.SetGCPercent(clientGCPercent)
)

func init() {
	prometheus.DefaultRegisterer = registerer
}

// CompleteInitialization does the postponed work. A node calls it once, before it starts any goroutine.
func CompleteInitialization() {
	debug.SetGCPercent(originalGCPercent)
	prometheus.DefaultRegisterer = registerer.Registerer
	prometheus.MustRegister(registerer.collectors...)
}
