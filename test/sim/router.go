package sim

import (
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

// router models request dispatch around the production membership.Witness.
type router struct {
	member
	witness  *membership.Witness
	sessions []*session
	// spreads holds the hosts of each service's latest lease.
	spreads     [maxServiceCount][]string
	spreadIndex int
	// savedView is an old copy of the routing table on the router's disk.
	savedView *storeState
}

// request is one client request.
type request struct {
	service        *serviceHistory
	duration       time.Duration
	pinnedRevision naming.Revision
	isPreview      bool
	// isEager means that the bytes travel with the ACQUIRE, which rules out failover.
	isEager bool
	// hints are tried first. Initially they model a stale spread.
	hints []string
	// handleResult may be nil.
	handleResult func()

	id                int
	router            *router
	stream            *stream
	triedHosts        []string
	startedAt         time.Duration
	acknowledgedCount int // of the service at startedAt
	// peakDemand is the highest number of concurrent requests of the service since startedAt.
	peakDemand    int
	deliveryCount int
	wasShed       bool

	isFinished bool
	// isAbandoned means that the client or its router went away, so there is no result.
	isAbandoned bool
	code        failure.Code
	latency     time.Duration
	revision    naming.Revision
	servingHost string
}

func (c *cluster) addRouter(index int) {
	added := &router{member: c.newMember(fmt.Sprintf("router-%d", index))}
	added.handleView = func(previous *storeState) {
		if added.savedView == nil || c.drawBool(0.2) {
			added.savedView = previous
		}
	}
	c.routers = append(c.routers, added)
	added.start()
}

func (c *cluster) findRouter(address string) *router {
	return c.routers[slices.IndexFunc(c.routers, func(r *router) bool { return r.address == address })]
}

func (r *router) start() {
	r.startMembership(membership.RoleRouter)
	if r.mustRegisterFirst = r.savedView == nil; !r.mustRegisterFirst {
		r.view = r.savedView
	}
	r.witness = membership.NewWitness(r.cluster.timing, r.processID, r.readTime())
	r.sessions, r.spreads = nil, [maxServiceCount][]string{}
	r.repeat(time.Second, func() { monitorSessions(&r.sessions, routerEnd) })
}

func (r *router) crash() {
	r.processID = 0
	for _, service := range r.cluster.services {
		for _, request := range slices.Clone(service.requests) {
			if request.router == r {
				request.isAbandoned = true
				r.finishRequest(request, failure.HostLost)
			}
		}
	}
}

// startRequest accepts a client's request. The router must be running.
func (r *router) startRequest(request *request) *request {
	c, service := r.cluster, request.service
	request.id, request.router, request.startedAt = len(c.requests), r, c.now
	request.acknowledgedCount, request.code = service.acknowledgedCount, failure.Unavailable
	c.requests, service.requests = append(c.requests, request), append(service.requests, request)
	for _, concurrent := range service.requests {
		concurrent.peakDemand = max(concurrent.peakDemand, len(service.requests))
	}
	r.schedule(0, func() { r.dispatchRequest(request) })
	return request
}

// dispatchRequest tries the next host, or refuses with the code of the last rejection.
func (r *router) dispatchRequest(request *request) {
	if request.isFinished {
		return
	}
	shard, candidates := r.view.findShard(request.service.key), request.hints
	if spread := r.spreads[request.service.index]; len(spread) > 0 && len(candidates) == 0 {
		r.spreadIndex++
		candidates = []string{spread[r.spreadIndex%len(spread)]}
	}
	for _, name := range slices.Concat(candidates, []string{shard.Home, shard.Standby}, shard.Replicas) {
		if slices.Contains(request.triedHosts, name) {
			continue
		}
		request.triedHosts = append(request.triedHosts, name)
		if session := r.getSession(name); session != nil {
			r.openStream(request, session)
			return
		}
	}
	r.finishRequest(request, request.code)
}

// getSession returns nil if the host is fenced or does not accept a connection.
func (r *router) getSession(name string) *session {
	record := r.view.findNode(name)
	host := r.cluster.findHost(record.ClusterAddress)
	if host == nil || record.State.IsFenced() {
		return nil
	}
	for _, session := range r.sessions {
		if session.host == host {
			return session
		}
	}
	if !host.isRunning() || host.isPaused() || !r.isConnectedTo(host.machine) {
		return nil
	}
	return newSession(r, host)
}

func (r *router) openStream(request *request, session *session) {
	s := &stream{request: request, session: session, isSent: request.isEager, hasBytes: request.isEager}
	request.stream = s
	session.ends[routerEnd].streams = append(session.ends[routerEnd].streams, s)
	session.sendFrame(hostEnd, func() { session.host.acquireLease(s) })
	r.failOverOnSilence(s)
}

func (r *router) failOverOnSilence(s *stream) {
	if s.isSent {
		return
	}
	r.schedule(silenceTimeout, func() {
		switch {
		case s.isEnded || s.isSent:
		case s.session.isHostResponsive():
			r.failOverOnSilence(s)
		default:
			r.resetStream(s)
			r.dispatchRequest(s.request)
		}
	})
}

func (r *router) resetStream(s *stream) {
	s.isEnded = true
	s.session.sendFrame(hostEnd, func() {
		s.session.host.abortStream(s)
		s.session.sendFrame(routerEnd, func() { r.endStream(s) })
	})
}

// endStream returns false if the request no longer depends on s.
func (r *router) endStream(s *stream) bool {
	removeElement(&s.session.ends[routerEnd].streams, s)
	wasOpen := !s.isEnded
	s.isEnded = true
	return wasOpen
}

func (r *router) abortRequest(request *request) {
	if request.isFinished {
		return
	}
	if request.stream != nil {
		r.resetStream(request.stream)
	}
	request.isAbandoned = true
	r.finishRequest(request, failure.HostLost)
}

func (r *router) handleLease(s *stream, decision gate.Decision) {
	if s.isEnded {
		return
	}
	spread, source := &r.spreads[s.request.service.index], s.session.host.name
	if len(decision.Hosts) > 0 || source == r.view.findShard(s.request.service.key).Home {
		*spread = decision.Hosts
	} else {
		*spread = slices.DeleteFunc(slices.Clone(*spread), func(name string) bool { return name == source })
	}
	s.request.revision, s.request.servingHost = decision.Revision, s.session.host.name
	s.request.latency = r.cluster.now - s.request.startedAt
	if len(decision.Hosts) > 0 {
		r.cluster.statistics[SpreadLeaseCount]++
	}
	if !s.isSent {
		s.isSent = true
		s.session.sendFrame(hostEnd, func() { s.session.host.receiveBytes(s) })
	}
}

func (r *router) handleRejection(s *stream, decision gate.Decision) {
	if !r.endStream(s) {
		return
	}
	request := s.request
	request.code, request.hints = decision.Code, decision.Hosts
	switch {
	case decision.IsShed:
		const rejectionPause = 100 * time.Millisecond
		request.wasShed, request.triedHosts, request.hints, request.stream, request.code = true, nil, nil, nil, failure.Unavailable
		if len(decision.Hosts) > 0 {
			r.spreads[request.service.index] = decision.Hosts
		}
		r.schedule(rejectionPause, func() { r.dispatchRequest(request) })
	case decision.Superseded:
		request.pinnedRevision, request.triedHosts = 0, nil
		r.dispatchRequest(request)
	case decision.Code == failure.Unavailable || len(decision.Hosts) > 0:
		r.dispatchRequest(request)
	default:
		r.finishRequest(request, decision.Code)
	}
}

func (r *router) handleEnd(s *stream, outcome gate.Outcome) {
	switch {
	case !r.endStream(s):
	case outcome == gate.Completed:
		r.finishRequest(s.request, failure.None)
	case outcome == gate.Failed:
		r.finishRequest(s.request, failure.InstanceFailed)
	default:
		r.openStream(s.request, s.session)
	}
}

func (r *router) handleLostStream(s *stream, isClosedByHost bool) {
	if s.isSent && !isClosedByHost {
		r.witness.RecordLostRequest(s.session.host.name, s.request.service.key, r.readTime())
	}
	switch {
	case !r.endStream(s):
	case s.isSent:
		r.finishRequest(s.request, failure.HostLost)
	default:
		r.dispatchRequest(s.request)
	}
}

func (r *router) finishRequest(request *request, code failure.Code) {
	r.cluster.checkResult(request, code)
	request.isFinished, request.code = true, code
	removeElement(&request.service.requests, request)
	if request.handleResult != nil {
		request.handleResult()
	}
}

func (r *router) countOpenRequests(inspection membership.InspectRequest) map[string]map[string]uint32 {
	counts := map[string]map[string]uint32{}
	for _, query := range inspection.Hosts {
		if !query.CountRequests {
			continue
		}
		counts[query.Host] = map[string]uint32{}
		for _, session := range r.sessions {
			for _, stream := range session.ends[routerEnd].streams {
				if session.host.name == query.Host {
					counts[query.Host][stream.request.service.key]++
				}
			}
		}
	}
	return counts
}
