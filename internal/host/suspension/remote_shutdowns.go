package suspension

import "time"

// An app may store its data during its shutdown, and no start notice follows one that is shorter than startNoticeInterval. So a
// shutdown report precedes the final notice, and a second report follows the exit. The home suspends no instance that starts between them.

// shutdownReportTimeout ends the effect of a report. A longer shutdown causes a further notice.
const shutdownReportTimeout = 2 * startNoticeInterval

// RecordRemoteShutdown takes a call of Config.SendShutdownReport on the host hostName. It does not block.
func (m *Manager) RecordRemoteShutdown(hostName, key string, isRunning bool) {
	m.updateService(key, func(row *service) {
		if isRunning {
			m.renewRemoteStopLocked(&row.remoteShutdowns, hostName, key, shutdownReportTimeout)
		} else {
			row.remoteShutdowns.removeHost(hostName)
		}
	})
}

// reportExitLocked follows the exit of a process that has left row.exitingCount or row.stopping.
func (m *Manager) reportExitLocked(row *service, key string) {
	homeName := m.findRemoteHome(key)
	if homeName == "" || row.isExiting() {
		return
	}
	if time.Since(row.lastNoticeTime) >= startNoticeInterval { // After a pause of this process, the report may have expired.
		m.startHomeNoticesLocked(row, key)
	}
	m.config.SendShutdownReport(homeName, key, false)
}
