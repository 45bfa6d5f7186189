package policy

import (
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/session"
)

// Handler is the I/O of one Request.
type Handler interface {
	// OpenStream sends acquire to host, after it has added the fields that select a revision.
	OpenStream(host *routing.Host, acquire session.Acquire)
	// InspectStream reports whether the open stream has carried bytes of the request, and whether its session is silent.
	InspectStream() (isSent, isSilent bool)
	// ResetStream ends the open stream.
	ResetStream()
	// Refuse is the last call. The request has no stream, and has been removed.
	Refuse(code failure.Code)
}

type requestState uint8

const (
	// stateDetached is in no list and no window: the request is new, removed, or between two other states.
	stateDetached requestState = iota
	// stateQueued is in its service's queue.
	stateQueued
	// stateDelayed enters the queue at retryTime.
	stateDelayed
	// stateSent has a stream without a reply, and occupies its window. The later states have a stream too.
	stateSent
	// statePending waits on its host, for a restore or under the service's queue_timeout.
	statePending
	// stateLeased waits for the response head. It has no deadline in the router.
	stateLeased
)

// Request is a request from its arrival until its response head. The zero value is
// ready for Scheduler.Submit, and so is one after Remove. It must not be copied in between.
type Request struct {
	handler Handler
	service *service
	window  *window // set while the request has a stream
	state   requestState
	index   int // in service.queue or Scheduler.attempts

	sequenceNumber                             uint64
	arrivalTime, deadline, sendTime, retryTime time.Duration
	inheritedTimeout                           time.Duration // see InheritWaitTimeout
	// silenceTime is when the stream's session became silent, or zero while it is not.
	silenceTime time.Duration

	// A round follows RetryElsewhere through hints and the replicas. triedHosts have rejected the request in this round.
	triedHosts []*routing.Host
	hints      []string
	// refusalCode is the answer if the round finds no host.
	refusalCode failure.Code
	// busyHost is the latest of busyCount hosts that have answered RetryFull or RetryLater.
	busyHost                                     *routing.Host
	busyCount, failoverCount, sameHostRetryCount int
	// mayHoldSlot means that a silent host may still count an earlier Acquire against the cap.
	mayHoldSlot bool
	wasQueued   bool
	isHeld      bool // see HandleHold
	isRestoring bool // session.Leased.IsRestoring of the open stream
}

// Submit sends, queues or refuses a request for serviceKey that reached the router at arrivalTime.
func (s *Scheduler) Submit(request *Request, serviceKey string, handler Handler, arrivalTime time.Duration) {
	s.Add(request, serviceKey, handler, arrivalTime)
	request.dispatchOrQueue()
}

// InheritWaitTimeout precedes Submit or Restart for a request that has waited behind another, whose host reported waitTimeout.
func (r *Request) InheritWaitTimeout(waitTimeout time.Duration) { r.inheritedTimeout = waitTimeout }

// SubmitToHost is Submit with a given first host, whatever its window. It lets a simulation stand in for any stale routing table.
func (s *Scheduler) SubmitToHost(request *Request, serviceKey string, handler Handler, host *routing.Host) {
	s.Add(request, serviceKey, handler, s.environment.Now())
	request.sendAcquire(request.service.ensureWindow(host), false)
}

// Add is Submit for a request that is not sent before Restart.
func (s *Scheduler) Add(request *Request, serviceKey string, handler Handler, arrivalTime time.Duration) {
	s.sequenceNumber++
	request.handler, request.sequenceNumber, request.arrivalTime = handler, s.sequenceNumber, arrivalTime
	s.joinService(request, serviceKey)
	request.deadline = request.arrivalTime + max(request.service.waitTimeout, request.inheritedTimeout)
}

func (s *Scheduler) joinService(request *Request, serviceKey string) {
	joined := s.services[serviceKey]
	if joined == nil {
		joined = &service{scheduler: s, key: serviceKey, waitTimeout: s.waitTimeout}
		s.services[serviceKey] = joined
	}
	joined.requestCount++
	joined.arrivalCount++
	request.service, joined.arrivalTime = joined, request.arrivalTime
}

// Pause follows a rejection. Nothing happens to the request, and its deadline does not apply, until Restart.
func (r *Request) Pause() { r.detach() }

// Restart sends a request that has another revision or service after a rejection. It keeps its deadline.
func (r *Request) Restart() {
	r.detach()
	r.deadline = max(r.deadline, r.arrivalTime+r.inheritedTimeout)
	r.dispatchOrQueue()
}

// Remove ends the request without a call to its Handler. It does nothing for a request that has ended.
func (r *Request) Remove() {
	if r.service != nil {
		r.detach()
		r.service.requestCount--
		*r = Request{triedHosts: r.triedHosts[:0]}
	}
}

// HandleLease applies a Leased frame. isPreview means that its revision need not have the service's settings.
func (r *Request) HandleLease(leased *session.Leased, isPreview bool) {
	s, now := r.service, r.getTime()
	s.applyFlags(leased.LoadFlags, now)
	s.leaseTime, s.resumeTime, r.isRestoring = now, 0, leased.IsRestoring
	if leased.WaitTimeout > 0 {
		r.deadline = r.arrivalTime + leased.WaitTimeout
		if !isPreview {
			s.waitTimeout = min(leased.WaitTimeout, s.scheduler.waitTimeout)
		}
	}
	if leased.IsPending() {
		r.setState(statePending)
		return
	}
	if r.state == stateSent {
		r.window.increaseSize()
	}
	r.isHeld = false // the session has confirmed the lease
	r.setState(stateLeased)
}

// HandleHold records that the host will not deliver the request before the router has confirmed its lease.
func (r *Request) HandleHold() { r.isHeld = true }

// IsHeld reports whether the request is between HandleHold and its final lease, and so has reached no instance.
func (r *Request) IsHeld() bool { return r.isHeld }

// HandleResponse ends the request at its final response head.
func (r *Request) HandleResponse() {
	now := r.getTime()
	r.window.recordLatency(now-r.sendTime, now)
	r.Remove()
}

func (r *Request) getTime() time.Duration { return r.service.scheduler.environment.Now() }

// setState keeps the queue, Scheduler.attempts and window.usedCount consistent with the state.
func (r *Request) setState(state requestState) {
	scheduler := r.service.scheduler
	switch r.state {
	case stateQueued:
		r.service.removeRequest(r)
	case stateSent:
		r.window.usedCount--
		r.service.deferDrain()
		fallthrough
	case stateDelayed, statePending:
		scheduler.attempts.Swap(r.index, len(scheduler.attempts)-1)
		scheduler.attempts.Pop()
	}
	r.state = state
	switch state {
	case stateQueued:
		r.service.pushRequest(r)
	case stateSent:
		r.window.usedCount++
		fallthrough
	case stateDelayed, statePending:
		scheduler.attempts.Push(r)
		r.scheduleDeadlineTick()
	}
}

func (r *Request) scheduleDeadlineTick() {
	r.service.scheduler.scheduleTick(max(r.deadline-r.getTime(), retryInterval))
}

func (r *Request) detach() {
	r.setState(stateDetached)
	if r.window != nil {
		r.window.unansweredCount--
		r.window = nil
	}
}

// isOlderThan orders requests by arrivalTime, which precedes Submit for an HTTP/2 stream that has waited for a pin.
func (r *Request) isOlderThan(other *Request) bool {
	if r.arrivalTime != other.arrivalTime {
		return r.arrivalTime < other.arrivalTime
	}
	return r.sequenceNumber < other.sequenceNumber
}

// dispatchOrQueue starts a new round for a detached request.
func (r *Request) dispatchOrQueue() {
	r.triedHosts, r.hints, r.refusalCode = r.triedHosts[:0], nil, failure.None
	queue := r.service.queue
	if isOldest := len(queue) == 0 || r.isOlderThan(queue[0]); isOldest && r.tryDispatch() {
		return
	}
	if !r.wasQueued {
		r.wasQueued = true
		r.service.scheduler.QueuedCount++
	}
	r.setState(stateQueued)
}

// tryDispatch sends or refuses the service's oldest waiting request. It returns false if the request must wait.
func (r *Request) tryDispatch() bool {
	s, now := r.service, r.getTime()
	if code := s.selectRefusal(r, now); code != failure.None {
		r.refuse(code)
		return true
	}
	if now < s.resumeTime {
		return false
	}
	chosen := s.chooseHost(r.busyHost, now)
	if chosen.window == nil {
		return false
	}
	if chosen.isFailover {
		s.scheduler.FailoverCount++
	}
	r.sendAcquire(chosen.window, r.busyCount+1 < chosen.usableCount)
	return true
}

func (r *Request) sendAcquire(target *window, mayRejectFull bool) {
	s, now := r.service, r.getTime()
	r.window, r.sendTime, r.silenceTime, r.isHeld, r.isRestoring = target, now, 0, false, false
	target.unansweredCount++
	r.setState(stateSent)
	acquire := session.Acquire{
		Service:       s.key,
		MayRejectFull: mayRejectFull,
		// A deferred Leased occupies the window, so it is allowed only while the window limits nothing.
		MayDeferLeased: len(s.queue) == 0 && !target.isMostlyUsed() && now >= s.overloadEndTime,
		ArrivalCount:   s.arrivalCount,
		QueuedTime:     s.queuedTime,
		Age:            now - r.arrivalTime,
	}
	s.arrivalCount, s.queuedTime = 0, 0
	r.handler.OpenStream(target.host, acquire)
	if _, isSilent := r.handler.InspectStream(); isSilent { // no HandleSilenceStart will follow
		s.scheduler.scheduleTick(retryInterval)
	}
}

func (r *Request) refuse(code failure.Code) {
	handler := r.handler
	r.Remove()
	handler.Refuse(code)
}
