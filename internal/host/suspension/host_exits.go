package suspension

import (
	"slices"
	"time"
)

const (
	exitReportInterval = 50 * time.Millisecond
	maxExitReportCount = 20
)

// ReportHostExit gives hostNames the final answers of this process to all start queries, so that they keep their suspended instances.
// The caller starts no further instance or build. It waits for the acknowledgements for up to maxExitReportCount intervals.
func (m *Manager) ReportHostExit(hostNames []string) {
	for sentCount := 0; sentCount < maxExitReportCount && m.sendExitReports(hostNames); sentCount++ {
		time.Sleep(exitReportInterval)
	}
}

// sendExitReports reports whether any of hostNames has not acknowledged a report yet.
func (m *Manager) sendExitReports(hostNames []string) (isSent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var unacknowledgedKeys []string
	for key, row := range m.services {
		if row.mayHaveRun() {
			unacknowledgedKeys = append(unacknowledgedKeys, key)
		}
	}
	pendingHosts := slices.DeleteFunc(slices.Clone(hostNames), func(hostName string) bool {
		return m.exitAcknowledgements[hostName] || m.hasReportedExitLocked(hostName)
	})
	for _, hostName := range pendingHosts {
		m.config.SendExitReport(hostName, unacknowledgedKeys)
	}
	return len(pendingHosts) > 0
}

// hasReportedExitLocked reports whether RecordHostExit has been called for the registered process of the host hostName.
func (m *Manager) hasReportedExitLocked(hostName string) bool {
	processID, exists := m.exitedProcessIDs[hostName]
	return exists && processID == m.config.GetProcessID(hostName)
}

// RecordExitAcknowledgement reports that the host hostName has called RecordHostExit for this process. It does not block.
func (m *Manager) RecordExitAcknowledgement(hostName string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.exitAcknowledgements[hostName] = true
}

// RecordHostExit takes a call of Config.SendExitReport by the process processID of the host hostName. It does not block.
func (m *Manager) RecordHostExit(hostName string, processID uint64, unacknowledgedKeys []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.exitedProcessIDs[hostName] == processID {
		return
	}
	m.exitedProcessIDs[hostName] = processID
	for _, key := range unacknowledgedKeys {
		if row := m.services[key]; row != nil {
			m.recordRemoteStartLocked(row)
		}
	}
	for _, row := range m.services {
		if row.admittingProcessIDs[hostName] == processID {
			delete(row.admittingProcessIDs, hostName)
		}
	}
}
