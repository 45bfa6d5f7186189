package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
)

// requestProfile holds the means of a request's times, which are log-normal with sigma 0.3.
type requestProfile struct{ cpuTime, waitTime, streamDuration time.Duration }

// traffic is the clients of one service. A client leaves if it has no response head after timeout.
type traffic struct {
	*cluster
	requestProfile
	service *serviceHistory
	timeout time.Duration
	sent    []*request
}

// startCPUScript starts a cluster whose restores cost CPU time.
func startCPUScript(t *testing.T, hostCount, coreCount, maxConcurrency int) *script {
	s := startScriptWithOptions(t, newSettings(maxConcurrency), func(o *options) {
		o.seed, o.hostCount, o.coreCount, o.routerCount, o.shardCount = *firstSeed, hostCount, coreCount, min(48, 60-hostCount), 16
	})
	s.service.app.restoreCPUTime = 30 * time.Millisecond
	return s
}

func (s *script) newTraffic(service *serviceHistory, profile requestProfile, timeout time.Duration) *traffic {
	return &traffic{cluster: s.cluster, requestProfile: profile, service: service, timeout: timeout}
}

func (l *traffic) drawAround(mean time.Duration) time.Duration {
	const sigma = 0.3
	return time.Duration(float64(mean) * math.Exp(sigma*l.random.NormFloat64()-sigma*sigma/2))
}

func (l *traffic) sendRequest(handleResult func()) {
	router := drawElement(l.cluster, l.routers...)
	sent := router.startRequest(&request{
		service: l.service, isEager: true, handleResult: handleResult,
		cpuTime: l.drawAround(l.cpuTime), duration: l.drawAround(l.waitTime), streamDuration: l.drawAround(l.streamDuration),
	})
	l.sent = append(l.sent, sent)
	l.schedule(l.timeout, func() {
		if sent.resultLatency == 0 {
			router.abortRequest(sent)
		}
	})
}

func (l *traffic) startPoisson(rate float64, duration time.Duration) {
	if delay := time.Duration(l.random.ExpFloat64() / rate * float64(time.Second)); delay < duration {
		l.schedule(delay, func() {
			l.sendRequest(nil)
			l.startPoisson(rate, duration-delay)
		})
	}
}

// startClosedLoop starts clients that each send a request as soon as their previous one has ended.
func (l *traffic) startClosedLoop(clientCount int, duration time.Duration) {
	endTime := l.now + duration
	var runClient func()
	runClient = func() {
		if l.now < endTime {
			l.schedule(l.drawDuration(time.Millisecond), func() { l.sendRequest(runClient) })
		}
	}
	for range clientCount {
		runClient()
	}
}

// trafficSummary describes the requests whose result came within one period.
type trafficSummary struct {
	// goodput is the rate of responses that reached their client in time.
	goodput                              float64
	refusalCount, timeoutCount, cutCount int
	responseP99, refusalP99              time.Duration
}

func (s trafficSummary) String() string {
	return fmt.Sprintf("goodput %.0f/s at p99 %v, %d refusals at p99 %v, %d timeouts, %d cut", s.goodput,
		s.responseP99.Round(time.Millisecond), s.refusalCount, s.refusalP99.Round(time.Millisecond), s.timeoutCount, s.cutCount)
}

func computeP99(latencies []time.Duration) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// summarizePeriod must be called after all requests have ended.
func (l *traffic) summarizePeriod(startTime, endTime time.Duration) (summary trafficSummary) {
	var responses, refusals []time.Duration
	for _, sent := range l.sent {
		resultTime := sent.startedAt + sent.resultLatency
		if sent.isAbandoned {
			resultTime += l.timeout
		}
		switch {
		case resultTime < startTime || resultTime >= endTime:
		case sent.isAbandoned:
			summary.timeoutCount++
		case sent.code == failure.None:
			responses = append(responses, sent.resultLatency)
		case sent.deliveryCount > 0:
			summary.cutCount++
		default:
			refusals = append(refusals, sent.resultLatency)
		}
	}
	summary.goodput, summary.refusalCount = float64(len(responses))/(endTime-startTime).Seconds(), len(refusals)
	summary.responseP99, summary.refusalP99 = computeP99(responses), computeP99(refusals)
	return summary
}
