package promise

import (
	"math"
	"slices"
	"time"
)

// Change is an acknowledged call that set a service's cap and traffic. It takes
// effect at some time between Start and End, not necessarily on all hosts at once.
type Change struct {
	Service    string
	Start, End time.Time
	// MaxConcurrency is the cap afterwards, and Revisions are those with traffic.
	MaxConcurrency int
	Revisions      []string
}

// selectChanges returns the changes that may have been in force between start and
// end, and whether the state before the first change may have been.
func (c *checker) selectChanges(service *service, start, end int64) (changes []Change, mayBeUnchanged bool) {
	mayBeUnchanged = true
	for _, change := range service.changes {
		if change.End.Add(c.ClockSkew).UnixNano() < start {
			changes, mayBeUnchanged = changes[:0], false
		}
		if change.Start.Add(-c.ClockSkew).UnixNano() <= end {
			changes = append(changes, change)
		}
	}
	return changes, mayBeUnchanged
}

// computeCapRange returns the bounds of the caps that may have been in force between start and end.
func (c *checker) computeCapRange(service *service, start, end int64) (lowest, highest int) {
	changes, mayBeUnchanged := c.selectChanges(service, start, end)
	lowest = math.MaxInt
	if mayBeUnchanged {
		lowest, highest = service.maxConcurrency, service.maxConcurrency
	}
	for _, change := range changes {
		lowest, highest = min(lowest, change.MaxConcurrency), max(highest, change.MaxConcurrency)
	}
	return lowest, highest
}

// checkTraffic checks promise 3 for changes: a connection reaches only a revision that has had traffic since it was opened.
func (c *checker) checkTraffic(service *service) {
	for _, r := range service.requests {
		changes, mayBeUnchanged := c.selectChanges(service, r.ConnectTime, r.FirstByteTime)
		if !r.hasAppResponse() || mayBeUnchanged {
			continue
		}
		c.report.Counts[CountRequestsAfterDeploy]++
		if !slices.ContainsFunc(changes, func(change Change) bool { return slices.Contains(change.Revisions, r.Revision) }) {
			c.report.addViolation(StaleRevision, r.Record, "traffic to %v had been acknowledged by %s", changes[0].Revisions, formatTime(changes[0].End.UnixNano()))
		}
	}
}
