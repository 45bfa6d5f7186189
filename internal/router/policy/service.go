package policy

import (
	"cmp"
	"container/heap"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	// For overloadFlagLifetime after a reply with IsOverloaded, which is two of the
	// home's rounds, a queued request is refused overloadWaitTimeout after its arrival.
	overloadFlagLifetime = 2 * retryInterval
	overloadWaitTimeout  = 50 * time.Millisecond
	// replicaFlagLifetime is how long all replicas are candidates after a reply with UsesReplicas.
	replicaFlagLifetime = time.Second
)

// service is one event loop's state for one service.
type service struct {
	scheduler *Scheduler
	key       string
	queue     requestList
	// Most services use one host, and allocate no map.
	firstWindow  window
	otherWindows map[*routing.Host]*window
	requestCount int
	// waitTimeout is that of the scheduler, or the service's own if a lease has reported a shorter one.
	waitTimeout time.Duration

	// The demand since the previous Acquire. queuedTime is the integral of the queue's length until queueChangeTime.
	arrivalCount                uint32
	queuedTime, queueChangeTime time.Duration

	// The times of the latest arrival, lease and RetryLater.
	arrivalTime, leaseTime, returnTime time.Duration
	// The service was at its cap at some time after saturationTime.
	saturationTime time.Duration
	// The times until which the session.LoadFlags apply.
	overloadEndTime, replicaUseEndTime time.Duration
	// Nothing leaves the queue before resumeTime, because no host admits the service.
	resumeTime time.Duration

	isBacklogged    bool // in Scheduler.backlogged
	isDrainDeferred bool
}

func (s *service) ensureWindow(host *routing.Host) *window {
	if s.firstWindow.host == nil {
		s.firstWindow = window{host: host, size: initialWindowSize}
	}
	if s.firstWindow.host == host {
		return &s.firstWindow
	}
	found := s.otherWindows[host]
	if found == nil {
		if s.otherWindows == nil {
			s.otherWindows = map[*routing.Host]*window{}
		}
		found = &window{host: host, size: initialWindowSize}
		s.otherWindows[host] = found
	}
	return found
}

func (s *service) applyFlags(flags session.LoadFlags, now time.Duration) {
	if flags.IsOverloaded {
		s.overloadEndTime = now + overloadFlagLifetime
	}
	if flags.UsesReplicas {
		s.replicaUseEndTime = now + replicaFlagLifetime
	}
}

// updateQueuedTime must precede every change of the queue's length.
func (s *service) updateQueuedTime() {
	now := s.scheduler.environment.Now()
	s.queuedTime += time.Duration(len(s.queue)) * (now - s.queueChangeTime)
	s.queueChangeTime = now
}

func (s *service) pushRequest(request *Request) {
	s.updateQueuedTime()
	heap.Push(&s.queue, request)
	if !s.isBacklogged {
		s.isBacklogged = true
		s.scheduler.backlogged = append(s.scheduler.backlogged, s)
		s.scheduler.scheduleTick(tickInterval)
	}
}

func (s *service) removeRequest(request *Request) {
	s.updateQueuedTime()
	heap.Remove(&s.queue, request.index)
}

// deferDrain keeps a call for one request from invoking the Handler of another.
func (s *service) deferDrain() {
	if len(s.queue) > 0 && !s.isDrainDeferred {
		s.isDrainDeferred = true
		s.scheduler.environment.Defer(func() {
			s.isDrainDeferred = false
			s.drainQueue()
		})
	}
}

func (s *service) drainQueue() {
	for len(s.queue) > 0 {
		if !s.queue[0].tryDispatch() {
			return
		}
	}
}

// selectRefusal returns failure.None if request may still be sent.
func (s *service) selectRefusal(request *Request, now time.Duration) failure.Code {
	switch {
	// A request that was sent may itself have filled the cap. One with an inherited timeout may still queue on its host.
	case request.arrivalTime < s.saturationTime && request.sendTime == 0 && request.inheritedTimeout == 0:
		return failure.ConcurrencyLimit
	case now < s.overloadEndTime && now-request.arrivalTime >= overloadWaitTimeout:
		return failure.NoCapacity
	case now >= request.deadline:
		return s.selectTimeoutCode(request)
	}
	return failure.None
}

func (s *service) selectTimeoutCode(request *Request) failure.Code {
	switch {
	case s.saturationTime > request.arrivalTime:
		return failure.ConcurrencyLimit
	case s.returnTime > request.arrivalTime:
		return failure.NoCapacity
	default:
		return cmp.Or(request.refusalCode, failure.Unavailable)
	}
}

// requestList maintains Request.index. As a heap it orders requests by arrival, so that a returned request regains its position.
type requestList []*Request

func (h requestList) Len() int           { return len(h) }
func (h requestList) Less(i, j int) bool { return h[i].isOlderThan(h[j]) }

func (h requestList) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *requestList) Push(element any) {
	request := element.(*Request)
	request.index = len(*h)
	*h = append(*h, request)
}

func (h *requestList) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
