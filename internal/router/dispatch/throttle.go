package dispatch

import (
	"container/list"
	"time"

	"cirrus.example/cirrus/internal/failure"
	"cirrus.example/cirrus/internal/reactor"
	"cirrus.example/cirrus/internal/router/routing"
)

// See journal/167-throttling.md.
const (
	throttleInterval = 50 * time.Millisecond
	// rejectionPause follows a rejection that leaves no request on the host.
	rejectionPause = 100 * time.Millisecond
	// A window grows by one per response until its first rejection, then by
	// windowIncrement. After recoveryDelay without a rejection it doubles every throttleInterval.
	windowIncrement = 0.1
	recoveryDelay   = 500 * time.Millisecond

	// Requests may wait for burstTimeout, in which the service spreads or a burst
	// ends. Once one has waited longer, the limit is overloadTimeout, until
	// none has been refused for overloadRetention.
	burstTimeout      = 3 * time.Second
	overloadTimeout   = 100 * time.Millisecond
	overloadRetention = 3 * time.Second
	// Only arrivals cause those refusals, so a burst that has ended is served in full.
	maxRefusalsPerArrival = 4
	// Until a host reports overload, the cause may be a fault. This many requests then wait for Config.FailoverTimeout.
	maxFailoverWaiters = 256
)

// throttle holds the requests of a service that a host has rejected with
// session.RetryLater, or of which more than maxUnthrottledRetries have found no
// host, and sends them as fast as the hosts answer. Held requests
// cost a host nothing, and can still go to a host that joins the spread later.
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
	refusalBudget   int
	// progressTime is that of the latest response, and overloadEndTime the end of overloadRetention.
	rejectionTime, progressTime, overloadEndTime time.Duration
}

// window bounds a throttle's unanswered requests on one host.
type window struct {
	throttle        *throttle
	size, increment float64
	usedCount       int
	// Nothing is sent before resumeTime, and the size doubles from recoveryTime on.
	resumeTime, recoveryTime time.Duration
}

func (w *window) isFull() bool { return w.usedCount >= int(w.size) }

func (w *window) recordAnswer() {
	if w.throttle.progressTime = w.throttle.dispatcher.loop.Now(); 2*w.usedCount >= int(w.size) {
		w.size += w.increment
	}
}

func (a *admission) releaseWindow() {
	if a.window != nil {
		a.window.usedCount--
		a.window.throttle.deferUpdate()
		a.window = nil
	}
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
		d.throttles[service] = t
		d.loop.StartTimer(&t.timer, throttleInterval, t)
	}
	return t
}

func (t *throttle) ensureWindow(host *routing.Host) *window {
	if t.windows[host] == nil {
		t.windows[host] = &window{throttle: t, size: 1, increment: 1, recoveryTime: t.dispatcher.loop.Now() + recoveryDelay}
	}
	return t.windows[host]
}

func (t *throttle) holdArrival(a *admission) {
	t.unreportedCount++
	t.refusalBudget += maxRefusalsPerArrival
	t.enqueueRequest(a, &t.arrived)
}

func (t *throttle) holdRejected(a *admission, host *routing.Host) {
	t.isOverloadReported = true
	t.shrinkWindow(host)
	t.windows[host].increment = windowIncrement
	t.enqueueRequest(a, &t.rejected)
}

// holdRetry takes a request whose round has found no host.
func (t *throttle) holdRetry(a *admission) {
	for _, host := range a.triedHosts {
		t.shrinkWindow(host)
	}
	t.enqueueRequest(a, &t.rejected)
}

func (t *throttle) shrinkWindow(host *routing.Host) {
	now, w := t.dispatcher.loop.Now(), t.ensureWindow(host)
	t.rejectionTime, w.recoveryTime = now, now+recoveryDelay
	if w.size = max(1, min(w.size, float64(w.usedCount))); w.usedCount == 0 {
		w.resumeTime = now + rejectionPause
	}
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

func (t *throttle) refuseExpired() {
	now, failoverTimeout := t.dispatcher.loop.Now(), t.dispatcher.config.FailoverTimeout
	code := failure.Unavailable
	if t.isOverloadReported {
		code = failure.NoCapacity
	}
	for a := t.getOldest(); a != nil; a = t.getOldest() {
		waitTime := now - a.exchange.startTime
		isOverdue := waitTime > burstTimeout || waitTime > overloadTimeout && now < t.overloadEndTime
		if !t.isOverloadReported && t.rejected.Len()+t.arrived.Len() <= maxFailoverWaiters {
			isOverdue = waitTime > failoverTimeout
		}
		if isStalled := min(waitTime, now-t.progressTime) > failoverTimeout; !isStalled && (!isOverdue || t.refusalBudget <= 0) {
			break
		}
		t.refusalBudget--
		t.overloadEndTime = now + overloadRetention
		a.exchange.refuse(code, 0)
	}
	t.refusalBudget = 0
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
		a.acquire(host, t.dispatcher.spreads[t.service] != nil)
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
	if t.getOldest() == nil && now > max(t.rejectionTime+recoveryDelay, t.overloadEndTime) {
		delete(d.throttles, t.service)
		return
	}
	for host, w := range t.windows {
		if !d.checkUsable(host) {
			w.size, w.increment, w.recoveryTime = 1, 1, now+recoveryDelay
		} else if now >= w.recoveryTime && w.isFull() {
			w.size *= 2
		}
	}
	t.deferUpdate()
	d.loop.StartTimer(&t.timer, throttleInterval, t)
}
