package dispatch

import (
	"errors"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/router/policy"
)

const (
	// ReachabilityTimeout is how long after its last answer a zone, or the controllers, count as reachable.
	ReachabilityTimeout = 5 * maintenanceInterval / 2
	// probesPerZone is the number of hosts in each zone that a loop pings in one maintenanceInterval.
	probesPerZone = 3
)

// zoneMonitor records when a host of each zone last answered. It is safe for concurrent use.
type zoneMonitor struct {
	mutex       sync.Mutex
	answerTimes map[string]time.Time
}

func (m *zoneMonitor) recordAnswer(zone string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.answerTimes[zone] = time.Now()
}

func (m *zoneMonitor) listAnsweringZones() map[string]bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	zones := map[string]bool{}
	for zone, answerTime := range m.answerTimes {
		zones[zone] = time.Since(answerTime) < ReachabilityTimeout
	}
	return zones
}

// probeZones pings random hosts. One that owes an answer is skipped, so that failed hosts cannot hide the others.
func (d *Dispatcher) probeZones() {
	probeCounts := map[string]int{}
	for open := range d.sessions {
		zone := open.record.GetZone()
		if probeCounts[zone] == probesPerZone || open.isProbed || !open.client.IsConnected() || d.getSessionOwnerLoop(open.host) != d {
			continue
		}
		probeCounts[zone]++
		open.isProbed = true
		open.client.Ping(func() {
			open.isProbed = false
			d.group.zones.recordAnswer(zone)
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
	return policy.CheckReachability(g.config.Table.ListHosts(), g.zones.listAnsweringZones(), reachesControllers)
}
