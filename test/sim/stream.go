package sim

import (
	"time"

	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/gate"
	frames "cirrus.example/cirrus/internal/transport/session"
)

// stream is one attempt to run a request on one host. This file has the host's end.
type stream struct {
	request *request
	session *session

	// The router's end. A reset stream stays in the session until the host confirms the reset.
	isSent, isLeased, isEnded bool

	// The host's end.
	lease       gate.LeaseID
	instance    *instance
	hasBytes    bool
	isOpenInApp bool
}

func (h *host) acquireLease(s *stream, acquire *frames.Acquire) {
	decision := h.core.Acquire(gate.Request{Acquire: *acquire}, h.readClock())
	s.lease, h.streams[decision.Lease] = decision.Lease, s
	s.session.ends[hostEnd].streams = append(s.session.ends[hostEnd].streams, s)
	h.handleDecision(s, decision)
	h.executeOutput()
}

func (h *host) handleDecision(s *stream, decision gate.Decision) {
	c := h.cluster
	if s == nil {
		c.reportViolation(WrongResult, "%s decided on a lease that has ended: %+v", h.address, decision)
		return
	}
	if c.trace != nil {
		c.logf("%s request %d of %s: %+v", h.address, s.request.id, s.request.service.key, decision)
	}
	leased, rejection := core.ConvertDecision(&decision)
	switch decision.Status {
	case gate.Pending:
		if leased.IsPending() {
			s.session.sendFrame(routerEnd, func() { s.session.router.handleLease(s, leased) })
		}
	case gate.Leased:
		s.instance = h.findInstance(decision.Instance)
		if !c.checkLease(s, decision) {
			return
		}
		s.session.sendFrame(routerEnd, func() { s.session.router.handleLease(s, leased) })
		h.deliverRequest(s)
	case gate.Rejected:
		h.forgetStream(s)
		s.session.sendFrame(routerEnd, func() { s.session.router.handleRejection(s, rejection) })
	}
}

func (h *host) receiveBytes(s *stream) {
	s.hasBytes = true
	h.deliverRequest(s)
}

// deliverRequest writes the request to its instance once it has both a lease and its bytes.
func (h *host) deliverRequest(s *stream) {
	if !s.hasBytes || s.instance == nil || h.streams[s.lease] != s {
		return
	}
	if !s.instance.isAlive {
		h.schedule(0, func() { h.finishStream(s, gate.Unreachable) })
		return
	}
	s.isOpenInApp = true
	s.instance.streams = append(s.instance.streams, s)
	h.openCounts[s.request.service.index]++
	s.request.deliveryCount++
	h.cluster.checkDelivery(s)
	if s.instance.boot != nil {
		s.instance.boot.recordRun(true)
	}
	s.runHandler()
	h.schedule(0, func() {
		h.core.MarkDelivered(s.lease, h.readClock())
		h.executeOutput()
	})
}

// runHandler models the app. It uses its CPU time even if the client leaves meanwhile.
func (s *stream) runHandler() {
	h, request := s.session.host, s.request
	processID := h.processID
	continueAfter := func(delay time.Duration, step func()) {
		h.cluster.schedule(delay, func() {
			if s.isOpenInApp && h.processID == processID {
				step()
			}
		})
	}
	endResponse := func() {
		s.closeInApp()
		h.schedule(0, func() { h.finishStream(s, gate.Completed) })
	}
	startStream := func() {
		h.schedule(0, func() { h.relayResponseHead(s) })
		continueAfter(request.streamDuration, endResponse)
	}
	h.cpu.runJob(&s.instance.cpuGroup, request.cpuTime, func() {
		if request.streamDuration > 0 {
			continueAfter(request.duration, startStream)
		} else {
			continueAfter(request.duration, endResponse)
		}
	})
}

func (h *host) relayResponseHead(s *stream) {
	if h.streams[s.lease] == s {
		h.core.MarkAnswered(s.lease, h.readClock())
		h.executeOutput()
		s.session.sendFrame(routerEnd, func() { s.session.router.handleResponseHead(s) })
	}
}

func (s *stream) closeInApp() {
	if s.isOpenInApp {
		s.isOpenInApp = false
		removeElement(&s.instance.streams, s)
		s.session.host.openCounts[s.request.service.index]--
	}
}

func (h *host) forgetStream(s *stream) {
	delete(h.streams, s.lease)
	removeElement(&s.session.ends[hostEnd].streams, s)
}

// releaseLease closes the app connection before it frees the slot. It returns false if the stream has ended.
func (h *host) releaseLease(s *stream, outcome gate.Outcome) bool {
	if h.streams[s.lease] != s {
		return false
	}
	s.closeInApp()
	h.forgetStream(s)
	h.core.Release(s.lease, outcome, h.readClock())
	h.executeOutput()
	return true
}

func (h *host) abortStream(s *stream) { h.releaseLease(s, gate.Aborted) }

func (h *host) finishStream(s *stream, outcome gate.Outcome) {
	if h.releaseLease(s, outcome) {
		s.session.sendFrame(routerEnd, func() { s.session.router.handleEnd(s, outcome) })
	}
}
