package promise

import (
	"math"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/test/fault/observe"
)

const (
	// ReleaseTimeout is how long an instance may outlive its idle timeout.
	ReleaseTimeout = time.Minute
	// deliveryTimeout is how long a suspended instance that is resumed for its stop runs before SIGTERM.
	deliveryTimeout = time.Second
)

// indexVersionUses returns the periods in which instances of each app version may exist.
// The process table does not show which of the services that share a version an instance has.
func (c *checker) indexVersionUses(services []*service) map[string]*periods {
	uses := map[string]*periods{}
	for _, service := range services {
		addUse := func(version string, record *history.Record) {
			if uses[version] == nil {
				uses[version] = &periods{}
			}
			uses[version].add(record.StartTime-int64(c.ClockSkew), record.EndTime+int64(service.idleTimeout+ReleaseTimeout+c.ClockSkew))
		}
		versions := map[string]bool{service.initialVersion: true}
		for _, deploy := range service.deploys {
			versions[deploy.AppVersion] = true
			addUse(deploy.AppVersion, deploy)
		}
		for _, r := range service.requests {
			if r.hasAppResponse() {
				versions[r.AppVersion] = true
				addUse(r.AppVersion, r.Record)
			}
		}
		for _, r := range service.requests {
			if !r.hasAppResponse() && r.Outcome != history.ConnectFailed { // It may have woken any revision.
				for version := range versions {
					addUse(version, r.Record)
				}
			}
		}
	}
	return uses
}

// indexUnrecordedBoots returns the periods in which a host may boot a revision without an operation
// in the histories: for the first deploys, and to replace the snapshots that a fault has destroyed.
func (c *checker) indexUnrecordedBoots() *periods {
	boots, firstStartTime := &periods{}, int64(math.MaxInt64-ReleaseTimeout)
	for _, record := range c.Records {
		firstStartTime = min(firstStartTime, record.StartTime)
	}
	boots.add(0, firstStartTime+int64(ReleaseTimeout))
	for _, fault := range c.Faults {
		endTime := int64(math.MaxInt64)
		if !fault.End.IsZero() {
			endTime = fault.End.Add(ReleaseTimeout + c.ClockSkew).UnixNano()
		}
		boots.add(fault.Start.Add(-c.ClockSkew).UnixNano(), endTime)
	}
	return boots
}

// checkIdleInstances checks promise 5. An idle service may have a process only for a boot, which gets ReleaseTimeout,
// or for the stop of a suspended instance. A process has the start time of its sandbox, which can have waited in a pool
// for any time. So a stop counts from its first sample, and the age from no earlier than the sample before that.
func (c *checker) checkIdleInstances(services []*service) {
	uses, boots := c.indexVersionUses(services), c.indexUnrecordedBoots()
	var maxStopDuration time.Duration
	for _, service := range services {
		maxStopDuration = max(maxStopDuration, deliveryTimeout+service.shutdownTimeout+TimeTolerance)
	}
	type processKey struct {
		machine string
		pid     int
	}
	firstSampleTimes, minStartTimes := map[processKey]int64{}, map[processKey]int64{}
	lastSamples := map[string]observe.Observation{}
	for _, sample := range c.Observations {
		if sample.Kind != observe.Sample {
			continue
		}
		previousSampleTime := lastSamples[sample.Machine].Time
		if sample.Time > previousSampleTime {
			lastSamples[sample.Machine] = sample
		}
		c.report.Counts[CountProcesses] += len(sample.Processes)
		for _, process := range sample.Processes {
			key, use := processKey{sample.Machine, process.PID}, uses[process.AppVersion]
			if firstSampleTimes[key] < process.StartTime-int64(time.Second) { // The PID is new, or has been reused.
				firstSampleTimes[key], minStartTimes[key] = sample.Time, max(process.StartTime, previousSampleTime)
			}
			isStopOverdue := time.Duration(sample.Time-firstSampleTimes[key]) > maxStopDuration && boots.countOverlaps(process.StartTime, sample.Time) == 0
			age := time.Duration(sample.Time - minStartTimes[key])
			if (age > ReleaseTimeout || isStopOverdue) && (use == nil || use.countOverlaps(sample.Time, sample.Time) == 0) {
				c.report.addViolation(UnreleasedInstance, nil, "%s: process %d on %s has app version %q and is %s old",
					formatTime(sample.Time), process.PID, sample.Machine, process.AppVersion, age.Round(time.Second))
			}
		}
	}
	for _, sample := range lastSamples {
		c.report.Counts[CountUnsettledMachines] += min(1, len(sample.Processes))
	}
}

// checkLeases finds a leaked lease even if it keeps no instance running and its service stays below the cap.
func (c *checker) checkLeases(service *service) {
	if count := c.RemainingLeases[service.name]; count > 0 {
		c.report.addViolation(UnreleasedLease, nil, "%s has %d leases", service.name, count)
	}
}

func (c *checker) checkResources() {
	for _, resource := range c.RemainingResources {
		c.report.addViolation(UnreleasedResource, nil, "%s", resource)
	}
}
