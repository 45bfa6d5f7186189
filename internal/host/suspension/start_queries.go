package suspension

import (
	"math/rand/v2"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// A failover cannot wait until its start notice reaches the home. So before each resume, the home queries every host that could have
// started the service. The query follows the wake's request, and so every start that has answered an earlier request. For such a start,
// either the home has acknowledged the final notice, or the answer reports it.
// An unanswered query allows the resume. Otherwise one replica's crash would turn each resume into a boot, and overload the home.

// A start counts its queries instead of elapsed time, so a pause of this process is no timeout.
const (
	startQueryInterval = 50 * time.Millisecond
	maxStartQueryCount = 4
)

const unresponsiveHostQueryInterval = time.Second

// startQuery is one start's wait for answers. Guarded by Manager.mutex.
type startQuery struct {
	pendingHosts []string
	answered     chan struct{} // closed when pendingHosts becomes empty
}

// MayHaveRun returns the answer to another host's call of Config.SendStartQuery.
func (m *Manager) MayHaveRun(key string) (mayHaveRun bool) {
	m.updateService(key, func(row *service) {
		mayHaveRun = row.needsNotices() || row.isExiting() || row.notices != nil && row.notices.finalSequence != 0
	})
	return mayHaveRun
}

// RecordStartAnswer takes the result of MayHaveRun on the host hostName. It does not block.
func (m *Manager) RecordStartAnswer(hostName, key string, queryID uint64, mayHaveRun bool) {
	m.updateService(key, func(row *service) {
		delete(m.unresponsiveHosts, hostName)
		query := m.startQueries[queryID]
		if query == nil || !slices.Contains(query.pendingHosts, hostName) {
			return
		}
		if mayHaveRun {
			m.recordRemoteStartLocked(row)
		}
		query.pendingHosts = slices.DeleteFunc(query.pendingHosts, func(name string) bool { return name == hostName })
		if len(query.pendingHosts) == 0 {
			close(query.answered)
		}
	})
}

// addAdmittingHostsLocked adds the hosts that may start the service now to row.admittingHosts.
// It includes fenced hosts, whose instances may still run and store their data.
func (m *Manager) addAdmittingHostsLocked(row *service, key string) {
	for _, hostName := range m.listStartingHosts(key) {
		if hostName == m.config.HostName || slices.Contains(row.admittingHosts, hostName) {
			continue
		}
		state := m.config.GetHostState(hostName)
		if _, mayAdmit := maxProbeFailureCounts[state]; mayAdmit || state == clusterv1.NodeState_NODE_STATE_FENCED {
			row.admittingHosts = append(row.admittingHosts, hostName)
		}
	}
}

// resetAdmittingHostsLocked precedes a start whose data is current, and which the caller has counted in row.
func (m *Manager) resetAdmittingHostsLocked(row *service, key string) {
	if row.entry == nil && row.runningCount+row.bootCount == 1 {
		row.admittingHosts = nil
	}
	m.addAdmittingHostsLocked(row, key)
}

// stopEntryIfOutdated stops the service's entry if one of service.admittingHosts answers that it may have run the service.
// Before it waits longer than startQueryInterval, it calls onDelay, which may be nil.
func (m *Manager) stopEntryIfOutdated(key string, onDelay func(time.Duration)) {
	// A counter would accept an answer to an earlier process of this host.
	queryID, query := rand.Uint64(), &startQuery{answered: make(chan struct{})}
	defer m.updateService(key, func(*service) { delete(m.startQueries, queryID) })
	m.updateService(key, func(row *service) {
		if row.entry != nil {
			m.addAdmittingHostsLocked(row, key)
			m.startQueries[queryID], query.pendingHosts = query, slices.Clone(row.admittingHosts)
		}
	})
	for sentCount := 0; m.continueStartQuery(key, queryID, query, sentCount); sentCount++ {
		if sentCount == 1 && onDelay != nil {
			onDelay(maxStartQueryCount * startQueryInterval)
		}
		select {
		case <-query.answered:
			return
		case <-time.After(startQueryInterval):
		}
	}
}

// continueStartQuery reports whether it has sent query to any host. When sentCount reaches its limit, the pending hosts become unresponsive.
func (m *Manager) continueStartQuery(key string, queryID uint64, query *startQuery, sentCount int) (isSent bool) {
	m.updateService(key, func(row *service) {
		query.pendingHosts = slices.DeleteFunc(query.pendingHosts, func(hostName string) bool {
			_, isUnresponsive := m.unresponsiveHosts[hostName]
			return isUnresponsive || !m.canQueryHost(hostName)
		})
		switch {
		case row.entry == nil || len(query.pendingHosts) == 0:
		case sentCount == maxStartQueryCount:
			for _, hostName := range query.pendingHosts {
				m.unresponsiveHosts[hostName] = queryID
				go m.repeatUnansweredQuery(hostName, key, queryID)
			}
		default:
			isSent = true
			for _, hostName := range query.pendingHosts {
				m.config.SendStartQuery(hostName, key, queryID)
			}
		}
	})
	return isSent
}

func (m *Manager) canQueryHost(hostName string) bool {
	return m.config.AnswersStartQueries(hostName) && m.config.GetHostState(hostName) != clusterv1.NodeState_NODE_STATE_DEAD
}

// repeatUnansweredQuery runs while hostName is in m.unresponsiveHosts: until it answers, or canQueryHost becomes false.
func (m *Manager) repeatUnansweredQuery(hostName, key string, queryID uint64) {
	for isSent := true; isSent; {
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(unresponsiveHostQueryInterval):
		}
		m.mutex.Lock()
		switch {
		case m.unresponsiveHosts[hostName] != queryID:
			isSent = false
		case !m.canQueryHost(hostName):
			isSent = false
			delete(m.unresponsiveHosts, hostName)
		default:
			m.config.SendStartQuery(hostName, key, queryID)
		}
		m.mutex.Unlock()
	}
}
