package suspension

import (
	"slices"
	"time"
)

// A successor can start on another host while a stop is queued, above all after a drain has moved the home.
// So a host reports such a stop, until the exit, to each host that could start the service.

const (
	stopReportInterval = time.Second
	// stopReportTimeout ends the effect of a report whose sender has gone, or whose final report was lost.
	stopReportTimeout = 7 * stopReportInterval
)

// remoteStop is another host's latest report for one service. Guarded by Manager.mutex.
type remoteStop struct {
	startDelay  time.Duration
	stopped     chan struct{} // closed by the final report or expiryTimer
	expiryTimer *time.Timer
}

// remoteStopTable is indexed by host name.
type remoteStopTable map[string]*remoteStop

func (t remoteStopTable) removeHost(hostName string) {
	if stop := t[hostName]; stop != nil {
		stop.expiryTimer.Stop()
		close(stop.stopped)
		delete(t, hostName)
	}
}

// RecordRemoteStop takes a call of Config.SendStopReport on the host hostName. It does not block.
func (m *Manager) RecordRemoteStop(hostName, key string, startDelay time.Duration) {
	m.updateService(key, func(row *service) {
		if startDelay <= 0 {
			row.remoteStops.removeHost(hostName)
			return
		}
		m.renewRemoteStopLocked(&row.remoteStops, hostName, key, stopReportTimeout).startDelay = startDelay
		if row.isRunning() {
			m.config.SendStartNotice(hostName, key, 0)
		}
	})
}

// renewRemoteStopLocked returns the stop of hostName in table, which belongs to the service key. The stop expires after timeout.
func (m *Manager) renewRemoteStopLocked(table *remoteStopTable, hostName, key string, timeout time.Duration) *remoteStop {
	if stop := (*table)[hostName]; stop != nil {
		stop.expiryTimer.Reset(timeout)
		return stop
	}
	stop := &remoteStop{stopped: make(chan struct{})}
	stop.expiryTimer = time.AfterFunc(timeout, func() {
		m.updateService(key, func(*service) {
			if (*table)[hostName] == stop {
				table.removeHost(hostName)
			}
		})
	})
	if *table == nil {
		*table = remoteStopTable{}
	}
	(*table)[hostName] = stop
	return stop
}

// repeatStopReports leaves the final report to startStopLocked, so that it precedes the end of a drain.
func (m *Manager) repeatStopReports(e *entry) {
	for {
		m.updateService(e.ServiceKey, func(row *service) { m.reportStopsLocked(row, e) })
		select {
		case <-e.stopped:
			return
		case <-time.After(stopReportInterval):
		}
	}
}

// reportStopsLocked sends the starting hosts of e a delay that covers all stops of row until the next report.
func (m *Manager) reportStopsLocked(row *service, e *entry) {
	var startDelay time.Duration
	for _, stopping := range row.stopping {
		if stopping.queue.wasQueued {
			startDelay = max(startDelay, stopping.queue.getDuration()+stopReportInterval)
		}
	}
	for _, hostName := range m.refreshStartingHostsLocked(e) {
		m.config.SendStopReport(hostName, e.ServiceKey, startDelay)
	}
}

// refreshStartingHostsLocked returns e.startingHosts, which keeps its last value after this host has left the shard.
func (m *Manager) refreshStartingHostsLocked(e *entry) []string {
	if hostNames := m.listStartingHosts(e.ServiceKey); len(hostNames) > 0 {
		e.startingHosts = slices.DeleteFunc(hostNames, func(name string) bool { return name == m.config.HostName })
	}
	return e.startingHosts
}
