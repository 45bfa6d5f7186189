package http2server

import (
	"cmp"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/dispatch"
)

// The lease of a connection's first stream to a service pins its revision. Its
// siblings wait for that, since two unpinned requests could get different revisions.
// If it is refused, the next takes its turn, with the deadline of its own arrival.
// A stream whose pinned revision is gone, or whose domain has moved, joins the same queue.

// sharedRefusalInterval is how much later than a refused stream a sibling may have arrived and
// still share its refusal. It spares a burst a round trip for each stream.
const sharedRefusalInterval = 100 * time.Millisecond

func (s *stream) needsPin() bool {
	return !s.connection.peer.IsPooling && s.connection.pins.Get(s.route) == 0
}

func (s *stream) awaitsPin() bool {
	return s.needsPin() && slices.Contains(s.connection.pinningServices, s.route.Service)
}

func (s *stream) recordHostWait(wait dispatch.HostWait) {
	s.hostWait = dispatch.HostWait{Timeout: max(s.hostWait.Timeout, wait.Timeout), IsQueued: s.hostWait.IsQueued || wait.IsQueued}
}

func (s *stream) handleLease(leased *dispatch.Exchange) {
	s.enlargeReceiveWindow()
	s.connection.pins.Add(leased)
	s.releaseSiblings(failure.None)
}

// handleReroute follows dispatch.Client.OnRerouted. It must not run within a callback of an exchange.
func (s *stream) handleReroute(service string, missingRevision naming.Revision) {
	c := s.connection
	s.releaseSiblings(failure.None)
	c.pins.RemoveRevision(service, missingRevision)
	if service != s.route.Service {
		s.route.Service, s.arrivalTime, s.hostWait = service, c.worker.Loop.Now(), dispatch.HostWait{}
	}
	s.isRerouted = true
	index, _ := slices.BinarySearchFunc(c.waitingStreams, s.id, func(other *stream, id uint32) int { return cmp.Compare(other.id, id) })
	c.waitingStreams = slices.Insert(c.waitingStreams, index, s)
	c.dispatchWaitingStreams()
}

// decidePinning makes s the first stream of its service if that has no pin. s must not await one.
func (s *stream) decidePinning() dispatch.Pinning {
	c := s.connection
	if s.refusalCode == failure.None && s.needsPin() {
		s.isFirst = true
		c.pinningServices = append(c.pinningServices, s.route.Service)
	}
	return dispatch.Pinning{Revision: c.pins.Get(s.route), IsAwaited: s.isFirst, PinWait: s.hostWait, Refusal: s.refusalCode}
}

// releasePin makes the client's later requests for service choose a revision anew, normally on a new connection.
func (c *connection) releasePin(service string) {
	switch {
	case c.goAwayDefect == defectNone:
		c.announceGoAway()
	case c.pins.IsFull():
		c.pins = dispatch.Pins{}
	default:
		c.pins.Remove(service)
	}
}

// expirePin is releasePin for a revision that will be pruned. A connection that
// can close without losing a response does so, as at its idle timeout.
func (c *connection) expirePin(service string) {
	if c.goAwayDefect.failsOpenStreams() && len(c.streams) == 0 {
		c.announceGoAway()
	} else {
		c.releasePin(service)
	}
}

// releaseSiblings does nothing unless s is the first stream of its service.
func (s *stream) releaseSiblings(refusalCode failure.Code) {
	if !s.isFirst {
		return
	}
	s.isFirst = false
	if refusalCode == failure.ConcurrencyLimit && s.hostWait.IsQueued {
		refusalCode = failure.None // each request gets its whole queue_timeout
	}
	c, service := s.connection, s.route.Service
	for _, sibling := range c.waitingStreams {
		if sibling.route.Service != service {
			continue
		}
		sibling.recordHostWait(s.hostWait)
		// A refusal can concern only the domain of s.
		if sibling.route == s.route && sibling.arrivalTime-s.arrivalTime <= sharedRefusalInterval {
			sibling.refusalCode = refusalCode
		}
	}
	if len(c.waitingStreams) == 0 {
		c.finishPinning(service)
	} else { // an exchange must not start within a callback of another
		c.mailbox.post(func() { c.finishPinning(service) })
	}
}

func (c *connection) finishPinning(service string) {
	c.pinningServices = slices.DeleteFunc(c.pinningServices, func(candidate string) bool { return candidate == service })
	c.dispatchWaitingStreams()
}
