package policy

import (
	"cmp"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	// resetGracePeriod is how long a host that answers again gets to read the resets that it has missed.
	resetGracePeriod = 250 * time.Millisecond
	// hostLossTimeout is the silence after which a sent request is abandoned, once its deadline has passed.
	hostLossTimeout = time.Second
	// rejectionGracePeriod is how long after the deadline a responsive host gets to reject a request with the cause.
	rejectionGracePeriod = 250 * time.Millisecond
)

// HandleRejection retries or refuses a request whose stream has ended without delivering a byte.
func (r *Request) HandleRejection(rejection *session.Rejection) {
	s, source, now := r.service, r.window, r.getTime()
	r.detach()
	s.applyFlags(rejection.LoadFlags, now)
	switch retry := rejection.Retry; {
	case retry == session.RetryLater:
		s.returnTime = now
		s.queuedTime += now - r.sendTime               // Behind many routers, most of a backlog is in such attempts.
		if rejection.IsOverloaded && source.size < 2 { // One request from every router can be too many.
			source.resumeTime = now + retryInterval
		}
		source.decreaseSize(r.sendTime, now)
		fallthrough
	case retry == session.RetryFull:
		r.busyHost = source.host
		r.busyCount++
		r.dispatchOrQueue()
	case rejection.Code == failure.ConcurrencyLimit && r.mayHoldSlot:
		r.mayHoldSlot, r.refusalCode = false, rejection.Code
		r.delayRetry(resetGracePeriod)
	case now >= r.deadline:
		r.refuse(rejection.Code)
	case retry == session.RetryHere && r.sameHostRetryCount < maxAttemptCount:
		r.sameHostRetryCount++
		r.sendAcquire(source, false)
	case retry == session.RetryElsewhere:
		r.continueRound(source.host, rejection)
	default:
		if rejection.HasQueueTimeoutExpired { // That timeout counts from the arrival, so only older requests have passed it too.
			s.saturationTime = max(s.saturationTime, r.arrivalTime)
		} else if rejection.Code == failure.ConcurrencyLimit {
			s.saturationTime = max(s.saturationTime, r.sendTime)
		}
		r.refuse(rejection.Code)
	}
}

// continueRound tries the next host. Once all have rejected the request, only failure.Unavailable is retried.
func (r *Request) continueRound(source *routing.Host, rejection *session.Rejection) {
	s, now := r.service, r.getTime()
	r.triedHosts = append(r.triedHosts, source)
	if rejection.Code != failure.Unavailable {
		r.refusalCode = rejection.Code
	}
	if len(rejection.Holders) > 0 {
		r.hints = rejection.Holders
	}
	// One host's lack of capacity is no proof while the other replicas may only have stalled.
	awaitsReplica := r.refusalCode == failure.NoCapacity && now-r.arrivalTime < s.waitTimeout/4 &&
		len(r.triedHosts) == 1 && len(s.scheduler.table.ListReplicas(s.key)) > 1
	switch host := r.findUntriedHost(); {
	case host != nil:
		r.sendAcquire(s.ensureWindow(host), false)
	case r.refusalCode != failure.None && !awaitsReplica:
		r.refuse(r.refusalCode)
	default:
		delay := min(max(now-r.arrivalTime, tickInterval), retryInterval)
		// With a recent lease, the cause is this request's revision or domain, and the others need not wait.
		if now-s.leaseTime > retryInterval {
			s.resumeTime = now + delay
		}
		r.delayRetry(delay)
	}
}

func (r *Request) delayRetry(delay time.Duration) {
	r.retryTime = r.getTime() + delay
	r.setState(stateDelayed)
	r.service.scheduler.scheduleTick(tickInterval)
}

// checkTimeouts runs at each Tick for the requests in Scheduler.attempts.
func (r *Request) checkTimeouts() {
	now := r.getTime()
	switch {
	case r.state != stateDelayed:
		r.checkStream(now)
	case now >= r.deadline:
		r.refuse(r.service.selectTimeoutCode(r))
	case now >= r.retryTime:
		r.detach()
		r.dispatchOrQueue()
	default:
		r.service.scheduler.scheduleTick(tickInterval)
	}
}

// checkStream never retries a request that is sent and not held, and never refuses it
// with a code that denies delivery: only its host can prove that no instance has it.
func (r *Request) checkStream(now time.Duration) {
	isSent, isSilent := r.handler.InspectStream()
	if isSilent {
		r.silenceTime = cmp.Or(r.silenceTime, now)
		r.service.scheduler.scheduleTick(retryInterval)
	} else {
		r.silenceTime = 0
		r.scheduleDeadlineTick()
	}
	switch {
	case r.isHeld && now >= r.deadline && (isSilent || now >= r.deadline+rejectionGracePeriod):
		if r.isRestoring { // The host would say the same, but later by the transit time of the Acquire or by its stall.
			r.refusalCode = failure.WakeTimeout
		}
		r.handler.ResetStream()
		r.refuse(r.service.selectTimeoutCode(r))
	case isSent && r.isHeld && (!isSilent || now < r.silenceTime+maxStallDuration): // A failover discards the progress of its wake.
	case isSent && !r.isHeld:
		if isSilent && now >= max(r.deadline, r.silenceTime+hostLossTimeout) {
			r.handler.ResetStream()
			r.refuse(failure.HostLost)
		}
	case r.isHeld && !isSilent && r.service.selectTimeoutCode(r) == failure.Unavailable: // Only the host knows the cause.
	case now >= r.deadline && (r.state == stateSent || isSilent): // The host rejects a pending request, with the cause.
		r.handler.ResetStream()
		r.refuse(r.service.selectTimeoutCode(r))
	// The wait grows with each failover, so that one of several slow hosts gets the time to answer.
	case isSilent && now-r.sendTime >= time.Duration(r.failoverCount*r.failoverCount)*retryInterval &&
		!r.service.isStallTolerated(r.window.host) && r.service.chooseHost(nil, now).usableCount > 0:
		r.failoverCount++
		r.mayHoldSlot = true
		r.handler.ResetStream()
		r.detach()
		r.dispatchOrQueue()
	}
}
