package suspension

import (
	"context"
	"slices"
	"time"
)

const (
	// startNoticeInterval repeats a notice, which can be lost or arrive before the home's instance is suspended.
	startNoticeInterval = time.Second
	// noticeCountAfterPartition outlasts a connection that the partition has broken, which loses notices until its timeout.
	noticeCountAfterPartition = 7
)

// RecordRemoteStart takes another host's call of Config.SendStartNotice. It does not block.
func (m *Manager) RecordRemoteStart(key string) {
	m.updateService(key, func(row *service) { m.stopEntryLocked(row, errOtherStart) })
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
	m.startNotices(key)
	return func() {
		m.updateService(key, func(row *service) { row.bootCount-- })
	}
}

// beginStart keeps suspended instances from holding a lock for which a new instance may wait until endStart.
func (m *Manager) beginStart(key string) (endStart func()) {
	m.updateService(key, func(row *service) {
		row.startingCount++
		m.stopEntryLocked(row, errOtherStart) // A build may have added it since takeEntry.
	})
	m.startNotices(key)
	return func() {
		m.updateService(key, func(row *service) { row.startingCount-- })
	}
}

// startNotices tells the service's home, unless that is this host, that the service runs here.
// The caller has counted its instance or build in the service's row.
func (m *Manager) startNotices(key string) {
	homeName := m.notifyHome(key)
	m.updateService(key, func(row *service) {
		if !row.isNotifying {
			row.isNotifying = true
			go m.repeatNotices(key, homeName)
		}
	})
}

// repeatNotices continues after the service's last process has ended, until a notice can have arrived.
// It also runs on the home, which may lose that role.
func (m *Manager) repeatNotices(key, firstHomeName string) {
	for remainingCount, homeName := 0, firstHomeName; ; remainingCount-- {
		if homeName != "" && !m.isHomeReachable(homeName) {
			remainingCount = noticeCountAfterPartition
		}
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(startNoticeInterval):
		}
		var isNotifying bool
		m.updateService(key, func(row *service) {
			isNotifying = row.runningCount+row.bootCount > 0 || remainingCount > 0
			row.isNotifying = isNotifying
		})
		if !isNotifying {
			return
		}
		homeName = m.notifyHome(key)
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

// notifyHome returns the host to which it has sent a notice, or "".
func (m *Manager) notifyHome(key string) (homeName string) {
	_, shard := m.config.Catalog.FindService(key)
	if shard.GetHome() == "" || m.config.Catalog.IsHome(shard) {
		return ""
	}
	m.config.SendStartNotice(shard.GetHome(), key)
	return shard.GetHome()
}
