package dispatch

import (
	"container/list"
	"time"

	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
)

const throttleInterval = 50 * time.Millisecond

// throttle holds the requests of a service that a host has rejected with
// session.RetryLater, whose host is lagging, or of which more than maxUnthrottledRetries
// have found no host, and sends them as fast as the hosts answer. Held requests cost a host
// nothing, and can still go to a host that joins the spread later. See journal/167-throttling.md.
type throttle struct {
	dispatcher *Dispatcher
	service    string
	// Both lists hold *admission. The rejected requests are older, and go first.
	rejected, arrived  list.List
	windows            map[*routing.Host]*window
	nextIndex          int
	timer              reactor.Timer
	isUpdateDeferred   bool
	isOverloadReported bool // a host has answered session.RetryLater

	// unreportedCount counts the arrivals of which no host has been told.
	unreportedCount uint32
	trend           queueTrend
	// progressTime is that of the latest response, and overloadEndTime the end of overloadRetention.
	// From that and expiryTime on, the throttle ends once it holds no request.
	progressTime, overloadEndTime, expiryTime time.Duration
}

func (a *admission) leaveQueue() {
	if a.queue != nil {
		a.queue.Remove(a.queueElement)
		a.queue, a.queueElement = nil, nil
	}
}

func (d *Dispatcher) ensureThrottle(service string) *throttle {
	t := d.throttles[service]
	if t == nil {
		t = &throttle{dispatcher: d, service: service, windows: map[*routing.Host]*window{}, progressTime: d.loop.Now()}
		t.trend.extendGrace(d.loop.Now() + burstDuration)
		d.throttles[service] = t
		d.loop.StartTimer(&t.timer, throttleInterval, t)
	}
	return t
}

func (t *throttle) ensureWindow(host *routing.Host) *window {
	if t.windows[host] == nil {
		now := t.dispatcher.loop.Now()
		t.windows[host] = &window{throttle: t, pause: initialPause}
		t.windows[host].restartGrowth(now)
		t.trend.extendGrace(now + spreadDelay)
	}
	return t.windows[host]
}

func (t *throttle) holdArrival(a *admission) {
	t.unreportedCount++
	t.enqueueRequest(a, &t.arrived)
}

func (t *throttle) holdRejected(a *admission, host *routing.Host) {
	t.isOverloadReported = true
	t.ensureWindow(host).recordRejection(t.dispatcher.loop.Now())
	t.windows[host].increment = 0
	t.enqueueRequest(a, &t.rejected)
}

// holdRetry takes a request whose round has found no host.
func (t *throttle) holdRetry(a *admission) {
	for _, host := range a.triedHosts {
		t.ensureWindow(host).recordRejection(t.dispatcher.loop.Now())
	}
	t.enqueueRequest(a, &t.rejected)
}

func (t *throttle) enqueueRequest(a *admission, queue *list.List) {
	t.dispatcher.loop.StopTimer(&a.timer)
	if !a.wasThrottled {
		t.dispatcher.counters.throttledRequests++
	}
	a.queue, a.queueElement, a.wasThrottled = queue, queue.PushBack(a), true
	a.triedHosts = a.triedHosts[:0]
	t.deferUpdate()
}

func (t *throttle) takeUnreportedCount() (count uint32) {
	count, t.unreportedCount = t.unreportedCount, 0
	return count
}

func (t *throttle) countHeld() int { return t.rejected.Len() + t.arrived.Len() }

// getOldest returns nil if no request is held.
func (t *throttle) getOldest() *admission {
	for _, queue := range [...]*list.List{&t.rejected, &t.arrived} {
		if queue.Len() > 0 {
			return queue.Front().Value.(*admission)
		}
	}
	return nil
}

// deferUpdate keeps one exchange's call from invoking the callbacks of another.
func (t *throttle) deferUpdate() {
	if !t.isUpdateDeferred && t.getOldest() != nil {
		t.isUpdateDeferred = true
		t.dispatcher.loop.Defer(func() {
			t.isUpdateDeferred = false
			t.refuseExpired()
			t.sendRequests()
		})
	}
}

func (t *throttle) sendRequests() {
	for a := t.getOldest(); a != nil; a = t.getOldest() {
		host := t.selectHost()
		if host == nil {
			return
		}
		a.leaveQueue()
		a.window = t.windows[host]
		a.window.usedCount++
		a.acquire(host)
	}
}

// selectHost returns a host with room in its window, or nil: one of the spread,
// else the home, else another replica.
func (t *throttle) selectHost() *routing.Host {
	d, hasUsableHost := t.dispatcher, false
	checkWindow := func(host *routing.Host) bool {
		if host == nil || !d.checkUsable(host) {
			return false
		}
		w := t.ensureWindow(host)
		hasUsableHost = true
		return !w.isFull() && d.loop.Now() >= w.resumeTime
	}
	if hint := d.spreads[t.service]; hint != nil {
		for range hint.holders {
			t.nextIndex = (t.nextIndex + 1) % len(hint.holders)
			if host := d.config.Table.GetHost(hint.holders[t.nextIndex]); checkWindow(host) {
				return host
			}
		}
	}
	for index, host := range d.config.Table.ListReplicas(t.service) {
		if index <= 1 && hasUsableHost {
			break
		}
		if checkWindow(host) {
			return host
		}
	}
	return nil
}

func (t *throttle) OnTimer() {
	d, now := t.dispatcher, t.dispatcher.loop.Now()
	if t.getOldest() == nil && now > max(t.expiryTime, t.overloadEndTime) {
		delete(d.throttles, t.service)
		return
	}
	for host, w := range t.windows {
		if !d.checkUsable(host) {
			w.restartGrowth(now)
		} else if now >= w.recoveryTime && w.isFull() {
			w.size *= 2
		}
	}
	t.detectOverload()
	t.deferUpdate()
	d.loop.StartTimer(&t.timer, throttleInterval, t)
}
