package dispatch

import (
	"errors"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/internal/router/routing"
)

// ReachabilityTimeout is how long after its last answer a host, or the controllers, count as reachable.
const ReachabilityTimeout = 5 * maintenanceInterval / 2

// hostMonitor records when each host last answered. It is safe for concurrent use.
type hostMonitor struct {
	mutex sync.Mutex
	// answerTimes is keyed by routing.Host.Index.
	answerTimes map[int]time.Time
}

func (m *hostMonitor) recordAnswer(host *routing.Host) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.answerTimes[host.Index] = time.Now()
}

func (m *hostMonitor) hasAnswered(host *routing.Host) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.answerTimes[host.Index]) < ReachabilityTimeout
}

func (g *Group) listProbedHosts() []*routing.Host {
	return policy.SelectProbedHosts(g.config.Table.ListHosts(), g.config.Hello.Name)
}

// pingProbedHosts pings the probed hosts whose sessions this loop owns.
func (d *Dispatcher) pingProbedHosts() {
	for _, host := range d.group.listProbedHosts() {
		open := d.getHostState(host).session
		if open == nil || open.isProbed || !open.client.IsConnected() || d.getSessionOwnerLoop(host) != d {
			continue
		}
		open.isProbed = true
		open.client.Ping(func() {
			open.isProbed = false
			d.group.monitor.recordAnswer(host)
		})
	}
}

// updateStartup ends the loop's startup once the first dial of each session that it keeps has succeeded or failed.
func (d *Dispatcher) updateStartup() {
	if d.hasStarted.Load() || !d.config.Table.IsLoaded() {
		return
	}
	for _, host := range d.config.Table.ListHosts() {
		if state := d.getHostState(host); d.keepsSession(host) && !state.hasConnected && state.redialTime == 0 {
			return
		}
	}
	d.hasStarted.Store(true)
}

// CheckReady returns the reason why a load balancer should not use this router, or nil.
func (g *Group) CheckReady(reachesControllers bool) error {
	for _, dispatcher := range g.dispatchers {
		if !dispatcher.hasStarted.Load() {
			return errors.New("the router is still opening its sessions to hosts")
		}
	}
	return policy.CheckReachability(g.listProbedHosts(), g.monitor.hasAnswered, reachesControllers)
}
