package promise

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// releaseDelay is how long a slot may stay in use after its client has disconnected.
const releaseDelay = 2 * time.Second

// computeCertainPeriod returns a period in all of which r must have had a slot. It may be empty.
func (c *checker) computeCertainPeriod(r *request) (start, end int64) {
	start, end = math.MaxInt64, max(r.appOpenUntilTime, r.OpenUntilTime)
	if r.hasAppResponse() { // The app's delay lies somewhere between the start and the first byte.
		start = r.FirstByteTime - int64(r.AppDelay)
		end = max(end, r.StartTime+int64(r.AppDelay))
	}
	if r.deliveryCount > 0 {
		start = min(start, r.deliveryTime)
	}
	return start, end - int64(c.ClockSkew)
}

// checkCap checks the first half of promise 4, with a lower bound of the number of open requests.
func (c *checker) checkCap(service *service) {
	type event struct {
		time    int64
		delta   int
		request *request
	}
	var events []event
	for _, r := range service.requests {
		if start, end := c.computeCertainPeriod(r); start < end {
			events = append(events, event{start, 1, r}, event{end, -1, r})
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.time, b.time), a.delta-b.delta) })
	openCount, isAtCap := 0, false
	for _, event := range events {
		if openCount += event.delta; event.delta < 0 {
			continue
		}
		service.peakOpenCount = max(service.peakOpenCount, openCount)
		// The last of the open requests to get its slot got it in this period. A lower cap closes nothing.
		_, highestCap := c.computeCapRange(service, event.request.StartTime, max(event.request.StartTime, event.time))
		isAtCap = isAtCap || openCount >= highestCap
		if openCount > highestCap {
			c.report.addViolation(OverAdmission, event.request.Record, "%d open at %s with a cap of %d", openCount, formatTime(event.time), highestCap)
		}
	}
	if isAtCap {
		c.report.Counts[CountServicesAtCap]++
	}
}
