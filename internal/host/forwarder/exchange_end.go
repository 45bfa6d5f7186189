package forwarder

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/forwarder/silence"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

// complete ends a whole response, after the upstream has closed or pooled its
// connection. The last body bytes must have been written in this same callback:
// they are then still in memory, so the release precedes them.
func (e *exchange) complete(trailers []byte) {
	e.release(OutcomeCompleted)
	e.stream.End(trailers)
}

// fail ends an exchange whose request may have reached the app. The client is told cause, if it is not nil.
func (e *exchange) fail(outcome Outcome, code failure.Code, cause error) {
	e.record.outcome = code.String()
	e.release(outcome)
	e.completeLease()
	e.sendDeferredLeased()
	if cause != nil {
		e.stream.WriteCause(strings.ReplaceAll(cause.Error(), "\n", ": "))
	}
	e.stream.Reset(code)
}

// failRequest is failInstance for a failure that is no evidence against the instance.
func (e *exchange) failRequest(cause error) { e.fail(OutcomeCanceled, failure.InstanceFailed, cause) }

func (e *exchange) failResponse(cause error) {
	e.failInstance(fmt.Errorf("the app's response is invalid: %w", cause))
}

func (e *exchange) failInstance(cause error) {
	e.router.logger.Debug("instance failed a request", "instance", e.leased.Instance, "error", cause)
	if e.isProtocolOverridden {
		e.failRequest(fmt.Errorf("an upgrade needs an app that accepts HTTP/1.1 beside h2c: %w", cause))
	} else {
		e.fail(OutcomeInstanceFailed, failure.InstanceFailed, cause)
	}
}

// failConnection ends an exchange whose app connection broke after request bytes
// were written. An instance accepts connections before its restore completes,
// and if that fails, the app has read none of them.
func (e *exchange) failConnection(cause error, loss connectionLoss) {
	instance := e.endpoint.instance
	go func() {
		select {
		case <-instance.Restored():
		case <-instance.Exited():
		}
		waitForCrashedInstance(instance)
		e.endpoint.recordFailedRequest(loss)
		e.postToLoop(func() {
			if isSignaled(instance.Restored()) {
				e.failInstance(cause)
			} else {
				e.reject(OutcomeUnreachable, failure.RestoreFailed, session.RetryHere)
			}
		})
	}()
}

// rejectUnconnected ends an exchange that got no connection to its instance.
func (e *exchange) rejectUnconnected(cause error) {
	e.router.logger.Debug("cannot connect to instance", "instance", e.leased.Instance, "error", cause)
	if e.wasSent {
		e.state = stateWaiting
		e.failConnection(cause, connectionLoss{})
		return
	}
	for _, exhausted := range []error{driver.ErrNoCapacity, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.ENOSPC, syscall.EADDRNOTAVAIL} {
		if errors.Is(cause, exhausted) {
			e.reject(OutcomeCanceled, failure.NoCapacity, session.RetryElsewhere)
			return
		}
	}
	e.reject(OutcomeUnreachable, failure.RestoreFailed, session.RetryHere)
}

// reject ends an exchange of which no byte can have reached the app.
func (e *exchange) reject(outcome Outcome, code failure.Code, retry session.Retry) {
	e.release(outcome)
	e.stream.Reject(&session.Rejection{Code: code, Retry: retry})
}

// ReturnToRouter returns a leased request to the router, unless that may have dropped its copy of the body.
func (e *exchange) ReturnToRouter() (isReturned bool) {
	if !e.isResendable() {
		return false
	}
	e.release(OutcomeRejected)
	e.stream.Reject(&session.Rejection{Code: failure.NoCapacity, Retry: session.RetryLater, LoadFlags: e.leased.LoadFlags})
	return true
}

// release closes the app connection and then releases the lease, so that the
// app never has more open requests than there are leases.
func (e *exchange) release(outcome Outcome) {
	if e.isAbandoned(outcome) {
		e.endpoint.RecordAbandonedRequest()
		// A lost session is no sign of a hang. Nor is the silence of an app that lacks a part of the request, or may not speak its protocol.
		if outcome != OutcomeSessionLost && e.hasRequestEnded && !e.isProtocolOverridden {
			e.endpoint.RecordTimeout(e.connection.detachTimedOut)
		}
	}
	e.recordEnd()
	e.state = stateFinished
	e.router.loop.StopTimer(&e.timer)
	if e.connection != nil && !e.connection.isClosed {
		e.connection.upstream.abort()
	}
	e.closeCrashWatch()
	if e.upload != nil {
		e.router.loop.StopTimer(&e.upload.timer)
	}
	e.discardEarlyRequest()
	e.releaseQuota()
	if e.lease != nil {
		e.lease.Release(outcome, e.hasResponse)
	}
	e.connection, e.lease = nil, nil
	e.router.outcomeCounts[outcome].Add(1)
}

// isAbandoned reports whether outcome ends an unanswered request whose handler had time to start.
func (e *exchange) isAbandoned(outcome Outcome) bool {
	return (outcome == OutcomeCanceled || outcome == OutcomeDeadlineExceeded || outcome == OutcomeSessionLost) && e.state == stateRelaying &&
		!e.hasResponse && e.connection != nil && !e.connection.isClosed &&
		e.router.loop.Now()-e.startTime-e.leased.WakeDuration >= silence.MinTimeoutWait
}

// answerNotFound ends an exchange that has no app connection.
func (e *exchange) answerNotFound() {
	e.recordResponse(http.StatusNotFound)
	e.release(OutcomeCanceled)
	e.completeLease()
	e.sendDeferredLeased()
	e.stream.WriteHead(&session.ResponseHead{Status: http.StatusNotFound, Text: []byte("HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n")})
	e.stream.End(nil)
}
