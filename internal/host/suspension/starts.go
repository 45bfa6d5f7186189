package suspension

import (
	"context"
	"slices"
	"time"
)

const (
	// startNoticeInterval repeats a notice, which can be lost or arrive before the home's instance is suspended.
	startNoticeInterval = time.Second
	// maxFinalNoticeRetries bounds the retries to a reachable home, since one of an earlier release acknowledges no notice.
	// They outlast a connection that a partition has broken, which loses notices until its timeout.
	maxFinalNoticeRetries = 7
)

// noticeState follows the notices of one service to its home. Guarded by Manager.mutex.
type noticeState struct {
	// finalSequence is that of the notice after the service's last instance or build. It is zero once acknowledged.
	finalSequence uint64
	// retryCount counts the notices since then, or since the home was last unreachable.
	retryCount int
}

// RecordAcknowledgement reports that the notice with the given sequence has arrived. It does not block.
func (m *Manager) RecordAcknowledgement(key string, sequence uint64) {
	m.updateService(key, func(row *service) {
		if row.notices != nil && sequence >= row.notices.finalSequence {
			row.notices.finalSequence = 0
		}
	})
}

// RecordRemoteStart takes another host's call of Config.SendStartNotice. It does not block.
func (m *Manager) RecordRemoteStart(key string) {
	m.updateService(key, m.recordRemoteStartLocked)
}

func (m *Manager) recordRemoteStartLocked(row *service) {
	row.hasRunDuringBoot = true
	row.remoteStartCount++
	m.stopEntryLocked(row, errOtherStart)
}

// BeginBoot stops the service's suspended instance and waits for its end, so that it
// holds no lock during a build. No instance of the service is suspended until endBoot.
func (m *Manager) BeginBoot(key string) (endBoot func()) {
	var stopping []*entry
	m.updateService(key, func(row *service) {
		row.bootCount++
		m.stopEntryLocked(row, errBooting)
		stopping = slices.Clone(row.stopping)
	})
	waitForLocks(m.ctx, stopping)
	m.updateService(key, func(row *service) {
		if row.bootCount == 1 {
			row.hasRunDuringBoot = row.runningCount+len(row.remoteShutdowns) > 0 || row.isExiting()
		}
		m.resetAdmittingHostsLocked(row, key)
	})
	m.startNotices(key)
	return func() {
		m.updateService(key, func(row *service) {
			row.bootCount--
			m.sendFinalNoticeLocked(row, key)
		})
	}
}

// startNotices tells the service's home, and each host that reports a queued stop, that the service runs here.
// The caller has counted its instance or build in the service's row.
func (m *Manager) startNotices(key string) {
	m.updateService(key, func(row *service) {
		m.startHomeNoticesLocked(row, key)
		for hostName := range row.remoteStops {
			m.config.SendStartNotice(hostName, key, 0)
		}
	})
}

// startHomeNoticesLocked sends a notice, which is also the final one unless row.needsNotices.
func (m *Manager) startHomeNoticesLocked(row *service, key string) {
	if row.notices == nil {
		row.notices = &noticeState{}
		go m.repeatNotices(key, row.notices)
	}
	*row.notices = noticeState{finalSequence: m.notifyHomeLocked(row, key)}
}

// notifyUntilExit covers a shutdown, in which an app may store its data. It returns when exited is closed or m.ctx ends.
// Shutdown reports cover one that is shorter than startNoticeInterval: a notice after it would race with the start
// of a successor that has waited for the app's lock, and prevent its suspension at random.
func (m *Manager) notifyUntilExit(key string, exited <-chan struct{}) {
	select {
	case <-exited:
		return
	case <-m.ctx.Done():
		return
	case <-time.After(startNoticeInterval):
	}
	m.updateService(key, func(row *service) {
		row.slowExitCount++
		m.startHomeNoticesLocked(row, key)
	})
	select {
	case <-exited:
	case <-m.ctx.Done():
	}
	m.updateService(key, func(row *service) {
		row.slowExitCount--
		m.sendFinalNoticeLocked(row, key)
	})
}

// sendFinalNoticeLocked follows the end of an instance or build, because the home may have suspended its own since the previous notice.
func (m *Manager) sendFinalNoticeLocked(row *service, key string) {
	if row.notices != nil && !row.needsNotices() {
		*row.notices = noticeState{finalSequence: m.notifyHomeLocked(row, key)}
	}
}

// repeatNotices continues after the service's last process has ended, until the home acknowledges the final notice.
// It also runs on the home, which may lose that role.
func (m *Manager) repeatNotices(key string, notices *noticeState) {
	for isNotifying := true; isNotifying; {
		var homeName string
		m.updateService(key, func(row *service) { homeName = m.findNoticeReceiverLocked(row, key) })
		isUnreachable := homeName != "" && !m.isHomeReachable(homeName)
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(startNoticeInterval):
		}
		m.updateService(key, func(row *service) {
			if isUnreachable {
				notices.retryCount = 0
			}
			isNotifying = row.needsNotices() || notices.finalSequence != 0 && notices.retryCount < maxFinalNoticeRetries
			if !isNotifying {
				row.notices = nil
				return
			}
			notices.retryCount++
			m.notifyHomeLocked(row, key)
		})
	}
}

// isHomeReachable shares a probe in progress between all services.
func (m *Manager) isHomeReachable(homeName string) bool {
	isReachable, _, _ := m.homeProbes.Do(homeName, func() (any, error) {
		ctx, cancel := context.WithTimeout(m.ctx, probeInterval)
		defer cancel()
		return m.config.IsHostReachable(ctx, homeName), nil
	})
	return isReachable.(bool)
}

// findRemoteHome returns "" if this host is the service's home, or knows none.
func (m *Manager) findRemoteHome(key string) string {
	_, shard := m.config.Catalog.FindService(key)
	if m.config.Catalog.IsHome(shard) {
		return ""
	}
	return shard.GetHome()
}

// findNoticeReceiverLocked is findRemoteHome, except that a host that has left the shard keeps the previous receiver while that may admit.
func (m *Manager) findNoticeReceiverLocked(row *service, key string) string {
	if _, shard := m.config.Catalog.FindService(key); shard == nil && row.notifiedHomeName != "" {
		if _, mayAdmit := maxProbeFailureCounts[m.config.GetHostState(row.notifiedHomeName)]; mayAdmit {
			return row.notifiedHomeName
		}
	}
	return m.findRemoteHome(key)
}

// notifyHomeLocked returns the sequence of the notice that it has sent, or zero.
func (m *Manager) notifyHomeLocked(row *service, key string) (sequence uint64) {
	homeName := m.findNoticeReceiverLocked(row, key)
	row.notifiedHomeName = homeName
	if homeName == "" {
		return 0
	}
	if row.isExiting() && !row.needsNotices() {
		m.config.SendShutdownReport(homeName, key, true)
	}
	row.lastNoticeTime = time.Now()
	m.noticeSequence++
	m.config.SendStartNotice(homeName, key, m.noticeSequence)
	return m.noticeSequence
}
