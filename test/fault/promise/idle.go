package promise

import (
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/test/fault/observe"
)

// ReleaseTimeout is how long an instance may outlive its idle timeout.
const ReleaseTimeout = time.Minute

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

// checkIdleInstances checks promise 5.
func (c *checker) checkIdleInstances(services []*service) {
	uses := c.indexVersionUses(services)
	lastSamples := map[string]observe.Observation{}
	for _, sample := range c.Observations {
		if sample.Kind != observe.Sample {
			continue
		}
		if sample.Time > lastSamples[sample.Machine].Time {
			lastSamples[sample.Machine] = sample
		}
		c.report.Counts[CountProcesses] += len(sample.Processes)
		for _, process := range sample.Processes {
			use := uses[process.AppVersion]
			if age := time.Duration(sample.Time - process.StartTime); age > ReleaseTimeout && (use == nil || use.countOverlaps(sample.Time, sample.Time) == 0) {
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
