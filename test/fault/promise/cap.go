package promise

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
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
	type change struct {
		time    int64
		delta   int
		request *request
	}
	var changes []change
	for _, r := range service.requests {
		if start, end := c.computeCertainPeriod(r); start < end {
			changes = append(changes, change{start, 1, r}, change{end, -1, r})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.time, b.time), a.delta-b.delta) })
	openCount, peakCount := 0, 0
	for _, change := range changes {
		openCount += change.delta
		peakCount = max(peakCount, openCount)
		if change.delta > 0 && openCount > service.maxConcurrency {
			c.report.addViolation(OverAdmission, change.request.Record, "%d open at %s with a cap of %d", openCount, formatTime(change.time), service.maxConcurrency)
		}
	}
	if peakCount >= service.maxConcurrency {
		c.report.Counts[CountServicesAtCap]++
	}
}

// checkCapRefusals checks the second half of promise 4, with an upper bound of the number of open requests.
func (c *checker) checkCapRefusals(service *service) {
	var startTimes, endTimes []int64
	for _, r := range service.requests {
		if r.isRefused() || r.Outcome == history.ConnectFailed {
			continue
		}
		end := r.EndTime
		if r.Outcome != history.Complete || r.Kind == workload.KindWebSocket {
			end += int64(releaseDelay)
		}
		startTimes, endTimes = append(startTimes, r.StartTime-int64(c.ClockSkew)), append(endTimes, end+int64(c.ClockSkew))
	}
	slices.Sort(startTimes)
	slices.Sort(endTimes)
	for _, r := range service.requests {
		if r.Status != http.StatusTooManyRequests {
			continue
		}
		startedCount, _ := slices.BinarySearch(startTimes, r.EndTime)
		endedCount, _ := slices.BinarySearch(endTimes, r.StartTime)
		if openCount := startedCount - endedCount; openCount < service.maxConcurrency && !c.mayHaveChargedSlots(r) {
			c.report.addViolation(RefusalBelowCap, r.Record, "at most %d open with a cap of %d", openCount, service.maxConcurrency)
		}
	}
}
