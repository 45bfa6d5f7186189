package suspension

import (
	"cmp"
	"time"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/naming"
)

// BeginBoot stops the service's suspended instance and waits for its end, so that it holds no lock during a build.
// No other instance of the service is suspended until endBoot. It fails if the host is about to exit.
func (m *Manager) BeginBoot(key string) (endBoot func(), err error) {
	start, err := m.requestStart(suspension.Spec{Service: key, IsBuild: true})
	if err != nil {
		return nil, err
	}
	defer start.close()
	step, err := start.waitForStep(m.ctx) // A build gets only Boot.
	if err != nil {
		return nil, err
	}
	close(step.turn.ended)
	return func() {
		m.updateState(func(now time.Duration) {
			if m.state.FinishBuild(step.Instance, now) {
				delete(m.apps, step.Instance)
			}
		})
	}, nil
}

// NewBuildCallback returns provision.Request.OfferInstance for a deploy, or nil if its instance is not needed here.
// The callback runs between BeginBoot and endBoot. The build stops the process if it still runs afterwards.
func (m *Manager) NewBuildCallback(request *hostv1.BuildSnapshotRequest) func(driver.Suspender, driver.RestoreSpec, logs.Redactor, func()) {
	if _, shard := m.config.Catalog.FindService(request.ServiceKey); !request.SuspendsBoot || !m.config.Catalog.IsHome(shard) {
		return nil
	}
	identity := Identity{
		ServiceKey:      request.ServiceKey,
		ServiceIdentity: naming.FormatIdentity(request.ServiceKey, request.Spec.ServiceId),
		Revision:        naming.Revision(request.Revision),
		Name:            logs.BootSource,
		SnapshotKey:     request.Spec.SnapshotKey,
		ShutdownTimeout: cmp.Or(request.ShutdownTimeout.AsDuration(), driver.DefaultGracePeriod),
	}
	return func(process driver.Suspender, spec driver.RestoreSpec, redactor logs.Redactor, releaseFiles func()) {
		var offered *app
		var buildTurn turn
		m.updateState(func(now time.Duration) {
			if offered = m.apps[m.state.OfferBuild(identity.buildSpec(), now)]; offered != nil {
				buildTurn, offered.process = offered.addTurnLocked(), process
			}
		})
		if offered != nil {
			offered.setOrigin(identity, spec, redactor)
		}
		if offered == nil || !offered.handOver(buildTurn, releaseFiles) {
			releaseFiles()
		}
	}
}
