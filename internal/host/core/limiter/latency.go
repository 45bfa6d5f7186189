package limiter

import "time"

const (
	// latencyFactor, times the unloaded latency, is tolerated if that exceeds TargetDelay. As in BBR, it
	// lets a limit that causes no queue double. An app that only computes gets two requests per core.
	latencyFactor = 2
	// averagedAnswerCount is the inverse of an answer's weight in a movingAverage.
	averagedAnswerCount = 8
)

// movingAverage is the arithmetic mean of its first values, and then an exponential one.
type movingAverage struct{ mean, valueCount float64 }

func (a *movingAverage) addValue(value float64) {
	a.valueCount = min(a.valueCount+1, averagedAnswerCount)
	a.mean += (value - a.mean) / a.valueCount
}

// latencyModel relates an instance's time to a response head, in seconds, to its concurrency.
type latencyModel struct {
	concurrency, latency movingAverage
	// unloadedLatency covers the requests that cannot have waited for others.
	unloadedLatency movingAverage
	// latestStartTime is that of the newest request in the averages.
	latestStartTime time.Duration
}

// addAnswer ignores a long poll: a request that a later one has overtaken, and that took far longer than the mean.
func (m *latencyModel) addAnswer(request Request, latency time.Duration, isUnloaded bool) {
	if request.startTime < m.latestStartTime && latency > maxUnansweredWork && latency.Seconds() > averagedAnswerCount*m.latency.mean {
		return
	}
	m.latestStartTime = max(m.latestStartTime, request.startTime)
	m.concurrency.addValue(float64(request.concurrency))
	m.latency.addValue(latency.Seconds())
	if isUnloaded || m.latency.mean < m.unloadedLatency.mean {
		m.unloadedLatency.addValue(latency.Seconds())
	}
}

// computeLimit returns the concurrency that would have the tolerated latency if latency were proportional to
// it, but at most maxIncrease above twice the observed one. A limit of 1 measures unloadedLatency again.
// cpuShare, below 1 on a contended CPU, discounts the wait for other instances in unloadedLatency.
func (m *latencyModel) computeLimit(cpuShare float64, maxIncrease int) int {
	if m.latency.mean == 0 {
		return latencyFactor
	}
	toleratedLatency := max(TargetDelay.Seconds(), latencyFactor*cpuShare*m.unloadedLatency.mean)
	limit := min(m.concurrency.mean*toleratedLatency/m.latency.mean, latencyFactor*m.concurrency.mean+float64(maxIncrease))
	return max(1, int(limit+0.5))
}
