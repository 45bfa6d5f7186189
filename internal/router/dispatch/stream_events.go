package dispatch

import (
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/session"
)

// streamHandler is an Exchange in its role as session.ClientStreamHandler.
type streamHandler Exchange

func (h *streamHandler) OnLeased(leased *session.Leased) { h.pending.handleLease(leased) }

func (h *streamHandler) OnHold() { h.pending.scheduled.HandleHold() }

func (h *streamHandler) OnRejected(rejection *session.Rejection) {
	h.pending.handleRejection(rejection)
}

func (h *streamHandler) OnHead(head *session.ResponseHead) {
	e, d := (*Exchange)(h), h.dispatcher
	if !head.IsInterim() {
		lease := &e.pending.lease
		d.counters.recordLatency(d.loop.Now()-e.startTime, lease.WakeDuration > 0)
		e.recordStatus(head.Status)
		e.recordResponse(head.Status)
		if e.logEntry != nil {
			e.logEntry.Lease = *lease
		}
		d.headBuffer = lease.AppendFields(append(d.headBuffer[:0], head.Text...), &e.id)
		head.Text = d.headBuffer
		e.pending.scheduled.HandleResponse()
		e.endPendingRequest()
	}
	e.client.OnResponseHead(head)
}

func (h *streamHandler) OnData(data []byte) {
	h.dispatcher.counters.responseBytes += uint64(len(data))
	if h.logEntry != nil {
		h.logEntry.ResponseBytes += int64(len(data))
	}
	h.client.OnResponseData(data)
}

func (h *streamHandler) OnEarlyEnd(trailers []byte) { h.client.OnEarlyResponseEnd(trailers) }

func (h *streamHandler) OnCause(cause string) {
	if h.pending != nil {
		h.pending.failureCause = cause
	}
}

func (h *streamHandler) OnEnd(trailers []byte) {
	(*Exchange)(h).finishExchange(requestlog.OutcomeComplete).OnResponseEnd(trailers)
}

func (h *streamHandler) OnWritable() {
	if h.pending == nil {
		h.client.OnWritable()
		return
	}
	h.pending.isStreamBlocked = false
	h.pending.resumeBody()
}

func (h *streamHandler) OnReset(code failure.Code) {
	switch e := (*Exchange)(h); {
	case e.pending == nil:
		e.dispatcher.counters.recordFailure(code)
		cause := rewrite.NewRefusal(code)
		cause.Delivery = failure.DeliveryUnknown
		e.recordAbort(code, cause.Name)
		e.finishExchange(cause.Name).OnAborted(&cause)
	case !e.mayBeDelivered() && code != failure.DeadlineExceeded:
		e.pending.handleRejection(&session.Rejection{Code: failure.Unavailable, Retry: session.RetryElsewhere})
	case code.Describe().Delivery == failure.DeliveryNone:
		e.refuse(failure.HostLost) // only a rejection proves that nothing was delivered
	default:
		e.refuse(code)
	}
}
