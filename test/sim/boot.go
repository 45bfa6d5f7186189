package sim

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/membership"
)

// boot models one boot of an app across all its sleeps, and has the checker's record of it.
type boot struct {
	id        suspension.ID
	suspender *suspender
	service   *serviceHistory

	hasProcess, hasImage bool
	hasStarted           bool
	isAborted            bool
	// isClaimed means that a wake has got the action Resume, and has not executed it yet.
	isClaimed bool
	// hasFailedResume allows a Discard, which is the only end without SIGTERM.
	hasFailedResume bool
	isStopped       bool
	// hasMissedRun means that another host has run the service since the boot, or this host has since the save.
	hasMissedRun bool
}

func (b *boot) startProcess() {
	b.hasProcess, b.hasStarted = b.suspender.host.hasSurvivalTimer, true
	b.recordRun(false)
}

func (b *boot) endProcess() {
	b.recordRun(false)
	b.hasProcess = false
}

// recordRun makes the other boots of the service stale if b has a process. A request counts wherever it is served. Any
// other run counts for a host whose records list the process of b in the shard: nothing else can tell it whom to ask.
func (b *boot) recordRun(servesRequest bool) {
	if !b.hasProcess {
		return
	}
	source := b.suspender.host
	for _, h := range source.cluster.hosts {
		node := h.view.findNode(source.name)
		isListed := node.ProcessID == source.processID && node.State < membership.Dead &&
			slices.Contains(h.view.findShard(b.service.key).listServiceHosts(b.service.key), source.name)
		for _, other := range h.suspender.boots {
			isMissed := h == source && other.hasImage && !other.isClaimed || h != source && other.hasStarted && (servesRequest ||
				isListed)
			other.hasMissedRun = other.hasMissedRun || other != b && other.service == b.service && isMissed
		}
	}
}

func (s *suspender) listStaleBoots(service *serviceHistory) []*boot {
	for _, h := range s.host.cluster.hosts {
		for _, running := range h.suspender.boots {
			running.recordRun(false)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.boots), func(b *boot) bool { return b.service != service || !b.hasMissedRun })
}

func (c *cluster) checkFreshness(w *wake, used *boot) {
	if slices.Contains(w.staleBoots, used) {
		c.reportViolation(StaleResume, "%s gives a request of %s to instance %d, which has missed a run",
			used.suspender.host.address, w.service.key, used.id)
	}
}

func (b *boot) save() {
	c := b.suspender.host.cluster
	b.isAborted = false
	b.suspender.scheduleUpdate(200*time.Millisecond, func(state *suspension.State, now time.Duration) {
		switch {
		case !b.hasProcess || !c.isFaultFree && c.drawBool(0.05):
			state.FailSave(b.id, errInjected.Error(), now)
		case b.isAborted && c.drawBool(0.7):
			state.AbortSave(b.id, now)
		default:
			b.endProcess()
			b.hasImage = true
			state.FinishSave(b.id, c.random.IntN(3), now)
		}
	})
}

func (b *boot) resume() suspension.ResumeResult {
	h := b.suspender.host
	c := h.cluster
	if !b.hasImage {
		c.reportViolation(ImageReuse, "%s resumes instance %d of %s, whose image has been used", h.address, b.id, b.service.key)
	}
	b.hasFailedResume, b.isClaimed = true, false
	switch {
	case !h.hasSurvivalTimer:
		return suspension.Expired
	case h.isFull:
		return drawElement(c, suspension.Deferred, suspension.Limited)
	case c.drawBool(h.restoreFailureProbability):
		b.hasImage = false
		return suspension.Lost
	}
	b.hasImage, b.hasFailedResume = false, false
	b.startProcess()
	return suspension.Resumed
}

func (b *boot) stop(isDiscarded bool) {
	s := b.suspender
	if isDiscarded && !b.hasFailedResume || !isDiscarded && b.hasImage || b.isStopped {
		s.host.cluster.reportViolation(MissingSignal, "%s ends instance %d of %s without exactly one SIGTERM: %+v",
			s.host.address, b.id, b.service.key, b)
	}
	b.isStopped, b.hasImage = true, false
	s.scheduleUpdate(100*time.Millisecond, func(state *suspension.State, now time.Duration) {
		b.endProcess()
		removeElement(&s.boots, b)
		state.RemoveInstance(b.id, now)
	})
}

// checkSignals runs when the state claims to be drained. Only builds may remain.
func (s *suspender) checkSignals() {
	for _, b := range s.boots {
		if b.hasImage || b.isStopped {
			s.host.cluster.reportViolation(MissingSignal, "%s is drained, but has instance %d of %s: %+v",
				s.host.address, b.id, b.service.key, b)
		}
	}
}

// checkResumes checks that a healthy cluster resumes, and then that a drain leaves no instance, timer or message.
func (c *cluster) checkResumes() {
	hasProcess := func(h *host) bool {
		return slices.ContainsFunc(h.suspender.boots, func(b *boot) bool { return b.hasProcess })
	}
	if !c.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(c.hosts, hasProcess) }) {
		c.reportViolation(Leak, "an app still has a process a minute after the last instance")
	}
	for _, service := range c.services {
		if len(service.getLatestRecord().Traffic) != 1 {
			continue
		}
		// The first wake may lose an earlier instance, and a router may send it to a host of an earlier spread.
		for wakeIndex := range 3 {
			resumeCount := c.statistics[ResumeCount]
			c.routers[0].startRequest(&request{service: service, duration: time.Millisecond})
			c.waitForResults()
			c.runFor(5 * time.Second)
			if wakeIndex == 2 && c.statistics[ResumeCount] == resumeCount {
				c.reportViolation(NeedlessBoot, "a healthy cluster does not resume %s", service.key)
			}
		}
	}
	running := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return !h.isRunning() })
	for _, h := range running {
		h.suspender.update((*suspension.State).StartDrain)
	}
	c.runFor(10 * time.Second)
	for _, h := range running {
		if len(h.suspender.boots) > 0 {
			c.reportViolation(MissingSignal, "%s has %+v after its drain", h.address, h.suspender.boots[0])
		}
	}
	messageCount := c.statistics[SuspensionMessageCount]
	if c.runFor(3 * time.Second); c.statistics[SuspensionMessageCount] != messageCount {
		c.reportViolation(Leak, "hosts without instances still send notices or probes")
	}
}
