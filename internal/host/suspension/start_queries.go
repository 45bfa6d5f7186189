package suspension

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// A failover cannot wait until its start notice reaches the home. So before each resume, the home queries every host that could have
// started the service. The query follows the wake's request, and so every start that has answered an earlier request. For such a start,
// either the home has acknowledged the final notice, or the answer reports it. That record ends with the host's process,
// so a process that has ended without ReportHostExit prevents the resume.

// A start counts its queries instead of elapsed time, so a pause of this process is no timeout.
const (
	startQueryInterval = 100 * time.Millisecond
	maxStartQueryCount = 10
)

// startQuery is one start's wait for answers. Guarded by Manager.mutex.
type startQuery struct {
	pendingHosts []string
	answered     chan struct{} // closed when pendingHosts becomes empty
}

// MayHaveRun returns the answer to another host's call of Config.SendStartQuery.
func (m *Manager) MayHaveRun(key string) (mayHaveRun bool) {
	m.updateService(key, func(row *service) { mayHaveRun = row.mayHaveRun() })
	return mayHaveRun
}

// RecordStartAnswer takes the result of MayHaveRun in the process processID of the host hostName. It does not block.
func (m *Manager) RecordStartAnswer(hostName, key string, queryID, processID uint64, mayHaveRun bool) {
	m.updateService(key, func(row *service) {
		query := m.startQueries[queryID]
		if query == nil || !slices.Contains(query.pendingHosts, hostName) {
			return
		}
		if mayHaveRun {
			m.recordRemoteStartLocked(row)
		}
		if expectedID, isExpected := row.admittingProcessIDs[hostName]; isExpected && expectedID != processID {
			m.stopUnconfirmedEntryLocked(row, hostName, "has restarted")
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
		if hostName == m.config.HostName {
			continue
		}
		state := m.config.GetHostState(hostName)
		if _, mayAdmit := maxProbeFailureCounts[state]; !mayAdmit && state != clusterv1.NodeState_NODE_STATE_FENCED {
			continue
		}
		if !slices.Contains(row.admittingHosts, hostName) {
			row.admittingHosts = append(row.admittingHosts, hostName)
		}
		m.addAdmittingProcessLocked(row, hostName)
	}
}

func (m *Manager) addAdmittingProcessLocked(row *service, hostName string) {
	processID := m.config.GetProcessID(hostName)
	if processID == 0 || processID == m.exitedProcessIDs[hostName] {
		return
	}
	if previousID, exists := row.admittingProcessIDs[hostName]; exists && previousID != processID {
		processID = 0
	}
	if row.admittingProcessIDs == nil {
		row.admittingProcessIDs = map[string]uint64{}
	}
	row.admittingProcessIDs[hostName] = processID
}

// resetAdmittingHostsLocked precedes a start whose data is current, and which the caller has counted in row.
func (m *Manager) resetAdmittingHostsLocked(row *service, key string) {
	if row.entry == nil && row.runningCount+row.bootCount == 1 {
		row.admittingHosts, row.admittingProcessIDs = nil, nil
	}
	m.addAdmittingHostsLocked(row, key)
}

// stopEntryIfOutdated stops the service's entry unless each of service.admittingHosts answers that it has not run the service.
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

// continueStartQuery reports whether it has sent query to any host. It stops the entry if sentCount has reached its limit.
func (m *Manager) continueStartQuery(key string, queryID uint64, query *startQuery, sentCount int) (isSent bool) {
	m.updateService(key, func(row *service) {
		query.pendingHosts = slices.DeleteFunc(query.pendingHosts, func(hostName string) bool {
			isSkipped := !m.config.AnswersStartQueries(hostName) || m.hasReportedExitLocked(hostName)
			if _, isExpected := row.admittingProcessIDs[hostName]; isExpected && isSkipped {
				m.stopUnconfirmedEntryLocked(row, hostName, "has left without a report")
			}
			return isSkipped
		})
		switch {
		case row.entry == nil || len(query.pendingHosts) == 0:
		case sentCount == maxStartQueryCount:
			m.stopUnconfirmedEntryLocked(row, query.pendingHosts[0], "does not answer")
		default:
			isSent = true
			for _, hostName := range query.pendingHosts {
				m.config.SendStartQuery(hostName, key, queryID)
			}
		}
	})
	return isSent
}

// stopUnconfirmedEntryLocked stops row.entry, if any, because it is unknown whether the host hostName has run the service.
func (m *Manager) stopUnconfirmedEntryLocked(row *service, hostName, symptom string) {
	if row.entry != nil {
		row.entry.delaysSuccessor = true
		m.stopEntryLocked(row, fmt.Errorf("host %s, which may have run the service, %s", hostName, symptom))
	}
}
