package promise

import (
	"cmp"
	"net/http"

	"google.golang.org/grpc/codes"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

// minAttemptsForProgress is the number of requests of which a service must answer at least one.
const minAttemptsForProgress = 100

// errorStatuses repeats the documented codes on purpose, so that a change in the platform's table is noticed.
// It omits service_not_found, which is wrong for a deployed service.
var errorStatuses = map[string]int{
	"concurrency_limit": http.StatusTooManyRequests,
	"queue_full":        http.StatusServiceUnavailable,
	"wake_timeout":      http.StatusServiceUnavailable,
	"restore_failed":    http.StatusServiceUnavailable,
	"no_capacity":       http.StatusServiceUnavailable,
	"unavailable":       http.StatusServiceUnavailable,
	"instance_failed":   http.StatusBadGateway,
	"host_lost":         http.StatusBadGateway,
}

// isRefused reports whether the platform claimed that no byte reached an instance.
func (r *request) isRefused() bool { return r.Delivery == "none" }

// hasAppResponse reports whether the client received the head of an app's response.
func (r *request) hasAppResponse() bool { return r.FirstByteTime != 0 && r.ErrorCode == "" }

// checkResults checks promises 1 and 2.
func (c *checker) checkResults(service *service) {
	for _, r := range service.requests {
		c.report.Counts["outcome "+cmp.Or(r.ErrorCode, string(r.Outcome))]++
		if c.hasAppEvents && service.reportsEvents {
			c.checkDelivery(r)
		}
		switch r.Outcome {
		case history.Complete, history.Aborted, history.DeadlineExceeded:
		case history.PlatformError:
			c.checkPlatformError(r)
		case history.Wrong:
			c.report.addViolation(WrongResponse, r.Record, "%s", r.Error)
		default:
			c.checkTransportError(r)
		}
	}
}

func (c *checker) checkDelivery(r *request) {
	c.report.Counts[CountDeliveries] += r.deliveryCount
	switch {
	case r.deliveryCount > 1:
		c.report.addViolation(Replay, r.Record, "%d deliveries", r.deliveryCount)
	case r.deliveryCount == 1 && r.isRefused():
		c.report.addViolation(WrongDelivery, r.Record, "refused, but delivered at %s", formatTime(r.deliveryTime))
	case r.deliveryCount == 1 && r.Outcome == history.ConnectFailed: // Clients retry such a request.
		c.report.addViolation(WrongDelivery, r.Record, "not sent or not accepted, but delivered at %s", formatTime(r.deliveryTime))
	case r.deliveryCount == 0 && r.hasAppResponse() && !c.hasPathFailed(r): // A recorder can fail with its machine.
		c.report.addViolation(WrongDelivery, r.Record, "answered, but not delivered")
	}
}

func (r *request) isValidError() bool {
	expectedStatus, isKnown := errorStatuses[r.ErrorCode]
	expectedDelivery, expectedCode := "none", codes.Unavailable
	if expectedStatus == http.StatusBadGateway {
		expectedDelivery, expectedCode = "unknown", codes.Internal
	}
	if r.Protocol == workload.ProtocolGRPC {
		return isKnown && r.GRPCCode == expectedCode.String() && r.Delivery == expectedDelivery
	}
	return r.Status == expectedStatus && r.Delivery == expectedDelivery && r.RetryAfter != ""
}

// checkPlatformError leaves the causes of 429 and 503 to checkRefusals.
func (c *checker) checkPlatformError(r *request) {
	switch {
	case !r.isValidError():
		c.report.addViolation(InvalidError, r.Record, "%s", r.ErrorCode)
	case errorStatuses[r.ErrorCode] == http.StatusBadGateway && !c.hasPathFailed(r):
		c.report.addViolation(UnexplainedError, r.Record, "%s", r.ErrorCode)
	}
}

// checkTransportError accepts a timeout only from a failed router: a working one reports the loss of a host.
func (c *checker) checkTransportError(r *request) {
	switch {
	case c.hasRouterFailed(r):
	case r.FirstByteTime == 0 || r.Outcome == history.TimedOut:
		c.report.addViolation(MissingResult, r.Record, "%s", r.Outcome)
	case !c.hasPathFailed(r):
		c.report.addViolation(CutStream, r.Record, "%s", r.Error)
	case r.GRPCCode == codes.Unavailable.String():
		c.report.addViolation(InvalidError, r.Record, "a delivered call looks retryable")
	}
}

// checkProgress fails a platform that keeps the other promises by refusing, whatever the faults.
func (c *checker) checkProgress(services []*service) {
	totalAttemptCount, totalResponseCount := 0, 0
	for _, service := range services {
		responseCount := 0
		for _, r := range service.requests {
			if r.hasAppResponse() {
				responseCount++
			}
			if r.Outcome != history.ConnectFailed {
				totalAttemptCount++
			}
		}
		if totalResponseCount += responseCount; responseCount == 0 && len(service.requests) >= minAttemptsForProgress {
			c.report.addViolation(NoProgress, nil, "%s answered none of %d requests", service.name, len(service.requests))
		}
	}
	if 4*totalResponseCount <= totalAttemptCount {
		c.report.addViolation(NoProgress, nil, "apps answered %d of %d requests, expected more than a quarter", totalResponseCount, totalAttemptCount)
	}
}
