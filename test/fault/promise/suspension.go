package promise

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/observe"
)

// lockReleaseTimeout is how long after its idle timeout an instance may keep a lock for which another waits.
const lockReleaseTimeout = 10 * time.Second

// checkSteps finds two instances that continued from the same state.
func (c *checker) checkSteps() {
	steps := map[string]observe.Observation{}
	for _, event := range c.Observations {
		if event.Kind == observe.WrongMessage {
			c.report.addViolation(CorruptConnection, nil, "%s: the app of session %s on %s received a wrong message", formatTime(event.Time), event.ID, event.Machine)
		}
		if event.Kind != observe.Step {
			continue
		}
		if first, isRepeated := steps[event.ID]; isRepeated {
			c.report.addViolation(RepeatedResume, nil, "step %s ran on %s at %s and on %s at %s", event.ID, first.Machine, formatTime(first.Time), event.Machine, formatTime(event.Time))
		}
		steps[event.ID] = event
	}
}

// mayBeClone reports whether the instance on host that received r may share its boot without a resume.
func (c *checker) mayBeClone(service *service, r *request, host string) bool {
	if service.startMode != "auto" || service.connectsDuringBoot() {
		return service.startMode == "clone"
	}
	endTime, beganCloning := c.CloningEndTimes[host]
	return beganCloning && (endTime.IsZero() || r.StartTime < endTime.UnixNano())
}

func (s *service) connectsDuringBoot() bool {
	return s.brokerUse != "" && s.brokerUse != workload.BrokerLazy
}

// checkSingleUse finds two requests with the same number in one boot, which needs two uses of one image.
func (c *checker) checkSingleUse(service *service) {
	requestsByStep := map[string]*request{}
	for _, r := range service.requests {
		if r.bootStep == "" || c.mayBeClone(service, r, r.deliveryHost) {
			continue
		}
		if first := requestsByStep[r.bootStep]; first != nil {
			c.report.addViolation(RepeatedResume, r.Record, "request %s on %s also was step %s", first.ID, first.deliveryHost, r.bootStep)
		}
		requestsByStep[r.bootStep] = r
	}
}

// checkFreshness finds a resume although another host had answered a request since the boot's first response.
func (c *checker) checkFreshness(service *service) {
	answered := slices.DeleteFunc(slices.Clone(service.requests), func(r *request) bool { return r.BootID == "" })
	slices.SortFunc(answered, func(a, b *request) int { return cmp.Compare(a.FirstByteTime, b.FirstByteTime) })
	firstByBoot, seenInstances := map[string]*request{}, map[string]bool{}
	for index, wake := range answered {
		first, isNewInstance := cmp.Or(firstByBoot[wake.BootID], wake), !seenInstances[wake.Instance]
		firstByBoot[wake.BootID], seenInstances[wake.Instance] = first, true
		if wake.IsWake && isNewInstance && first.Instance != wake.Instance && !c.mayBeClone(service, wake, wake.host) {
			c.checkResume(first, wake, answered[:index])
		}
	}
}

// checkResume accepts a request on another host that may have followed the beginning of the resume,
// which an earlier request than wake can have caused. A pause of the host can delay a resume indefinitely.
func (c *checker) checkResume(first, wake *request, earlier []*request) {
	hasHostFailed := func(f *Fault) bool { return slices.Contains(f.FailedHosts, wake.host) }
	for _, other := range earlier {
		isMissed := other.host != wake.host && other.StartTime > first.FirstByteTime && other.FirstByteTime < wake.StartTime-int64(TimeTolerance)
		if isMissed && !c.hasFault(other.StartTime, wake.StartTime, 0, hasHostFailed) {
			c.report.addViolation(StaleResume, wake.Record, "it has the boot of instance %s, after which %s served request %s", first.Instance, other.Instance, other.ID)
			return
		}
	}
}

// countResumes counts the instances that continued the boot of an earlier one.
func (c *checker) countResumes(service *service) {
	instances, boots := map[string]bool{}, map[string]bool{}
	for _, r := range service.requests {
		if r.BootID != "" && !c.mayBeClone(service, r, r.host) {
			instances[r.Instance], boots[r.BootID] = true, true
		}
	}
	if service.connectsDuringBoot() {
		c.report.Counts[CountResumes] += len(instances) - len(boots)
	} else {
		c.report.Counts[CountOtherResumes] += len(instances) - len(boots)
	}
}

func (c *checker) checkSessions(service *service) {
	sessions := slices.DeleteFunc(slices.Clone(c.Sessions), func(session observe.Session) bool { return session.Service != service.name })
	for _, session := range sessions {
		c.report.Counts[CountJobs] += session.AcknowledgedJobCount
		c.checkShutdown(session)
		if session.Use == workload.BrokerLock {
			for _, holder := range sessions {
				c.checkLockWait(service, session, holder)
			}
		}
	}
}

// checkShutdown skips an instance without a request, because a build kills those that it has booted.
func (c *checker) checkShutdown(session observe.Session) {
	mayLoseInstance := func(f *Fault) bool {
		return slices.Contains(f.FailedHosts, session.Machine) || slices.Contains(f.CorruptHosts, session.Machine)
	}
	switch {
	case session.LastRequestTime == 0 || session.EndTime == 0:
	case c.hasFault(session.LastRequestTime, session.EndTime, sessionRecoveryTime, mayLoseInstance):
	case session.AcknowledgedJobCount != session.JobCount:
		c.report.addViolation(LostJob, nil, "%s: %+v", formatTime(session.EndTime), session)
	case session.LogoutTime == 0:
		c.report.addViolation(LostShutdown, nil, "%s: %+v", formatTime(session.EndTime), session)
	}
}

// checkLockWait accepts a wait for a host that has failed, and a waiter whose own host has failed or
// is being fenced. No partition of the holder explains a wait.
func (c *checker) checkLockWait(service *service, waiter, holder observe.Session) {
	start := max(waiter.StartTime, max(holder.LoginTime, holder.LastRequestTime)+int64(service.idleTimeout))
	end := min(cmp.Or(waiter.LoginTime, waiter.EndTime, math.MaxInt64), cmp.Or(holder.EndTime, math.MaxInt64))
	if holder.LoginTime == 0 || time.Duration(end-start) <= lockReleaseTimeout {
		return
	}
	explainsWait := func(f *Fault) bool {
		isWaiterFenced := f.LacksControllers && slices.Contains(f.PartitionedHosts, waiter.Machine) && !slices.Contains(f.PartitionedHosts, holder.Machine)
		return isWaiterFenced || slices.Contains(f.FailedHosts, holder.Machine) || slices.Contains(f.FailedHosts, waiter.Machine)
	}
	if !c.hasFault(end-int64(lockReleaseTimeout), end, 0, explainsWait) {
		c.report.addViolation(BlockingLock, nil, "%s to %s: %+v waited for %+v", formatTime(start), formatTime(end), waiter, holder)
	}
}

func (c *checker) checkConnections() {
	for _, session := range c.Sessions {
		if session.WrongMessage != "" {
			c.report.addViolation(CorruptConnection, nil, "%s: %#v", formatTime(session.EndTime), session)
		}
	}
}
