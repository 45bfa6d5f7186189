package sim

import (
	"errors"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

var errInjected = errors.New("injected fault")

// suspender models the I/O around the production suspension.State, for one host process.
type suspender struct {
	host     *host
	state    *suspension.State
	nextTick time.Duration
	starts   map[suspension.ID]*wake
	// boots is in the order of the Boot actions.
	boots []*boot
	// finalMarksAt is when the process reported its final marks, or zero.
	finalMarksAt time.Duration
}

// wake is a start of the gate or, without an instance, a build.
type wake struct {
	id       suspension.ID
	service  *serviceHistory
	instance *instance
	// staleBoots has the boots of this host that had missed a run when the wake's request had arrived.
	staleBoots []*boot
	isDelayed  bool
	// continueStart is set while the wake waits for the gate's wake slot.
	continueStart func()
}

func newSuspender(h *host) *suspender {
	s := &suspender{host: h, starts: map[suspension.ID]*wake{}, nextTick: timerheap.Never}
	s.state = suspension.New(suspension.Config{Name: h.name, ProcessID: h.processID, Records: s, MaxParallelStops: 2})
	return s
}

// FindShard implements suspension.Records.
func (s *suspender) FindShard(key string) *escrow.Shard {
	if view := s.host.view; view.layout.Count > 0 && view.findShard(key).hasMember(s.host.name) {
		return new(view.findShard(key).convert())
	}
	return nil
}

// CheckRevision implements suspension.Records.
func (s *suspender) CheckRevision(key string, revision naming.Revision) error {
	for _, record := range s.host.view.services {
		if record.Key == key && slices.ContainsFunc(record.Traffic, func(target *clusterv1.TrafficTarget) bool {
			return target.Revision == uint64(revision)
		}) {
			return nil
		}
	}
	return suspension.ErrUnknownRevision
}

// update calls the state, and executes its actions. It does nothing in a cluster without suspension.
func (s *suspender) update(call func(state *suspension.State, now time.Duration)) {
	if s == nil {
		return
	}
	h := s.host
	call(s.state, h.readClock())
	output := s.state.TakeOutput(h.readClock())
	for _, envelope := range output.Messages {
		h.sendMessage(envelope)
	}
	for _, action := range output.Actions {
		h.cluster.logf("%s: %+v", h.address, action)
		s.executeAction(action)
	}
	if nextTick := output.NextTick; nextTick < s.nextTick {
		s.nextTick = nextTick
		h.schedule(h.computeDelay(nextTick), func() {
			if s.nextTick == nextTick {
				s.nextTick = timerheap.Never
				s.update((*suspension.State).Tick)
			}
		})
	}
}

// scheduleUpdate reports the result of an action after up to maxDelay. It is rarely 100 times slower.
func (s *suspender) scheduleUpdate(maxDelay time.Duration, call func(state *suspension.State, now time.Duration)) {
	c := s.host.cluster
	if !c.isFaultFree && c.drawBool(0.05) {
		maxDelay *= 100
	}
	s.host.schedule(c.drawDuration(maxDelay), func() { s.update(call) })
}

func (s *suspender) receiveMessage(sender string, message escrow.Message) {
	if message.Kind == escrow.KindMarkQuery {
		message.Ballot = s.host.core.FindPromise(message.StartingService).Ballot
	}
	s.update(func(state *suspension.State, now time.Duration) { state.Receive(sender, message, now) })
}

// requestStart starts a build if started is nil.
func (s *suspender) requestStart(service *serviceHistory, started *instance) {
	requested := &wake{service: service, instance: started, staleBoots: s.listStaleBoots(service)}
	spec := suspension.Spec{Service: service.key, Promise: s.host.core.FindPromise(service.key), IsBuild: started == nil}
	if started != nil {
		spec.Revision, spec.IsSuspendable, started.wake = started.Revision, true, requested
	}
	s.update(func(state *suspension.State, now time.Duration) {
		var err error
		if requested.id, err = state.RequestStart(spec, now); err == nil {
			s.starts[requested.id] = requested
		} else if started != nil {
			s.host.schedule(0, func() { s.host.finishRestore(started, failure.RestoreFailed) })
		}
	})
}

// cancelStart follows the gate's stop of an instance that is not restored yet.
func (s *suspender) cancelStart(canceled *instance) {
	s.continueWake(canceled)
	s.update(func(state *suspension.State, now time.Duration) {
		if state.CancelStart(canceled.wake.id, now) {
			s.host.schedule(0, func() { s.host.finishRestore(canceled, failure.RestoreFailed) })
		}
	})
}

// continueWake follows the grant of a wake slot.
func (s *suspender) continueWake(continued *instance) {
	if continueStart := continued.wake.continueStart; continueStart != nil {
		continued.wake.continueStart = nil
		s.host.schedule(0, continueStart)
	}
}

// waitForWakeSlot calls continueStart when the gate lets the wake proceed.
func (s *suspender) waitForWakeSlot(w *wake, continueStart func()) {
	h := s.host
	h.schedule(0, func() {
		if !w.isDelayed || w.instance.isStopped {
			continueStart()
			return
		}
		w.isDelayed, w.continueStart = false, continueStart
		h.core.RequeueStart(w.instance.Instance, h.readClock())
		h.executeOutput()
	})
}

func (s *suspender) findBoot(id suspension.ID) *boot {
	return s.boots[slices.IndexFunc(s.boots, func(b *boot) bool { return b.id == id })]
}

func (s *suspender) executeAction(action suspension.Action) {
	h, c, w := s.host, s.host.cluster, s.starts[action.Start]
	switch action.Kind {
	case suspension.DelayStart:
		w.isDelayed = true
		h.core.ReportStartDelay(w.instance.Instance, action.Delay, h.readClock())
		h.schedule(0, h.executeOutput)
	case suspension.Boot:
		booted := &boot{id: action.Instance, suspender: s, service: w.service}
		s.boots = append(s.boots, booted)
		s.waitForWakeSlot(w, func() { s.bootApp(w, booted) })
	case suspension.Adopt, suspension.Resume:
		used := s.findBoot(action.Instance)
		c.checkFreshness(w, used)
		used.isClaimed = used.hasImage
		s.waitForWakeSlot(w, func() { s.wakeApp(w, used, action.Kind == suspension.Resume) })
	case suspension.Save:
		s.findBoot(action.Instance).save()
	case suspension.Abort:
		s.findBoot(action.Instance).isAborted = true
	case suspension.Deliver, suspension.ResumeForStop:
		resumed := s.findBoot(action.Instance)
		result := resumed.resume()
		s.scheduleUpdate(20*time.Millisecond, func(state *suspension.State, now time.Duration) {
			state.FinishResume(resumed.id, result, errInjected, now)
		})
	case suspension.Stop, suspension.Discard:
		s.findBoot(action.Instance).stop(action.Kind == suspension.Discard)
	case suspension.Disconnect:
	}
}

func (s *suspender) bootApp(w *wake, booted *boot) {
	h := s.host
	booted.startProcess()
	if w.instance != nil {
		w.instance.boot = booted
		h.restoreProcess(w.instance)
		return
	}
	s.scheduleUpdate(300*time.Millisecond, func(state *suspension.State, now time.Duration) {
		spec := suspension.Spec{Service: w.service.key, Revision: naming.Revision(w.service.getLatestRecord().LastRevision)}
		if h.cluster.drawBool(0.2) || state.OfferBuild(spec, now) != booted.id {
			booted.endProcess()
			state.FinishBuild(booted.id, now)
			removeElement(&s.boots, booted)
		}
	})
}

func (s *suspender) wakeApp(w *wake, used *boot, hasImage bool) {
	result := suspension.Resumed
	if hasImage {
		result = used.resume()
		s.host.cluster.statistics[ResumeCount]++
	}
	s.scheduleUpdate(20*time.Millisecond, func(state *suspension.State, now time.Duration) {
		if hasImage {
			state.FinishResume(used.id, result, errInjected, now)
		}
		s.host.schedule(0, func() {
			switch {
			case result == suspension.Resumed:
				w.instance.boot = used
				s.host.finishRestore(w.instance, failure.None)
			case w.instance.isStopped:
				s.cancelStart(w.instance)
			}
		})
	})
}

// releaseInstance takes the app of an instance that the gate has stopped, or that has failed.
func (s *suspender) releaseInstance(released *instance, isIdle bool) {
	if released.boot == nil {
		return
	}
	b := released.boot
	released.boot = nil
	if isIdle {
		s.update(func(state *suspension.State, now time.Duration) { state.MarkIdle(b.id, nil, now) })
		return
	}
	if !released.isStopped {
		b.endProcess()
	}
	s.scheduleUpdate(time.Millisecond, func(state *suspension.State, now time.Duration) { state.MarkExiting(b.id, now) })
}

// isReadyToExit advances a graceful shutdown whose gate is empty.
func (s *suspender) isReadyToExit() bool {
	if s == nil {
		return true
	}
	c := s.host.cluster
	if s.finalMarksAt == 0 && s.state.IsDrained() {
		s.finalMarksAt = c.now
		s.checkSignals()
		s.update((*suspension.State).ReportFinalMarks)
		return false
	}
	return s.finalMarksAt != 0 && (s.state.HasReportedFinalMarks() || c.now-s.finalMarksAt > 2*time.Second)
}

func (c *cluster) buildRandomService() {
	service := drawElement(c, c.services...)
	if replicas := c.store.current.findShard(service.key).Replicas; len(replicas) > 0 {
		h := c.findRegisteredHost(drawElement(c, replicas...))
		if h != nil {
			h.schedule(0, func() { h.suspender.requestStart(service, nil) })
		}
	}
}

func (c *cluster) sendRandomPeerEvent() {
	h := c.drawHost()
	h.schedule(0, func() {
		for _, b := range slices.Clone(h.suspender.boots) {
			address := drawElement(c, "192.0.2.1:443", "192.0.2.1:5432")
			h.suspender.update(func(state *suspension.State, now time.Duration) { state.HandlePeerEvent(b.id, address, now) })
		}
	})
}

func (c *cluster) restartRandomHost() { drawElement(c, c.hosts...).startShutdown() }

// startWakes sends single requests, so far apart that the service may sleep between them.
func (c *cluster) startWakes() {
	service, interval := drawElement(c, c.services...), drawElement(c, 500*time.Millisecond, 5*time.Second)
	for index := range 6 {
		c.schedule(time.Duration(index)*interval+c.drawDuration(interval), func() { c.runClient(service, 1, time.Millisecond) })
	}
}
