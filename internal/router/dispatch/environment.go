package dispatch

import (
	"time"

	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/internal/router/routing"
)

// environment is a Dispatcher in its role as policy.Environment.
type environment Dispatcher

func (e *environment) Now() time.Duration { return e.loop.Now() }
func (e *environment) Defer(task func())  { e.loop.Defer(task) }
func (e *environment) OnTimer()           { e.scheduler.Tick() }

func (e *environment) ScheduleTick(delay time.Duration) { e.loop.StartTimer(&e.tickTimer, delay, e) }

// CheckHost dials a host that was unreachable in the background, so that no request waits for that.
func (e *environment) CheckHost(host *routing.Host) policy.HostState {
	d := (*Dispatcher)(e)
	state := d.getHostState(host)
	if !host.IsAdmitting() || d.loop.Now() < state.redialTime {
		return policy.HostUnusable
	}
	switch open := d.ensureSession(host); {
	case state.redialTime != 0:
		return policy.HostUnusable
	case open.client.IsSilent():
		return policy.HostSilent
	case !open.client.IsConnected() || open.isDraining:
		return policy.HostDegraded
	}
	return policy.HostReady
}
