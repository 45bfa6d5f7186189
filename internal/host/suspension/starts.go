package suspension

import (
	"context"
	"slices"
	"time"
)

// startNoticeInterval repeats a notice, which can be lost or arrive before the home's instance is suspended.
const startNoticeInterval = time.Second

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
	waitForStops(m.ctx, stopping)
	stopNotices := m.startNotices(key)
	return func() {
		stopNotices()
		m.updateService(key, func(row *service) { row.bootCount-- })
	}
}

// beginStart keeps suspended instances from holding a lock for which a new instance may wait until endStart.
func (m *Manager) beginStart(key string) (endStart func()) {
	m.updateService(key, func(row *service) {
		row.startingCount++
		m.stopEntryLocked(row, errOtherStart) // A build may have added it since takeEntry.
	})
	stopNotices := m.startNotices(key)
	return func() {
		stopNotices()
		m.updateService(key, func(row *service) { row.startingCount-- })
	}
}

// startNotices does nothing on the service's home.
func (m *Manager) startNotices(key string) (stop func()) {
	if !m.notifyHome(key) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(m.ctx)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(startNoticeInterval):
				m.notifyHome(key)
			}
		}
	}()
	return cancel
}

func (m *Manager) notifyHome(key string) (isSent bool) {
	_, shard := m.config.Catalog.FindService(key)
	if shard.GetHome() == "" || m.config.Catalog.IsHome(shard) {
		return false
	}
	m.config.SendStartNotice(shard.GetHome(), key)
	return true
}
