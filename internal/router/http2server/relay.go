package http2server

import (
	"bytes"

	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// relay connects a stream to its exchange: by direct calls if they share a loop,
// and else by posting copies. The stream calls the unexported methods, and the
// exchange those of dispatch.Client.
type relay struct {
	stream   *stream
	loop     *reactor.Loop // owns exchange; nil until the stream is dispatched
	exchange dispatch.Exchange
	// isRemote changes only while both sides share a loop. It is never cleared,
	// since a direct call could overtake a posted one.
	isRemote bool
	// isBodyPaused means that the exchange owes an OnWritable. It belongs to loop.
	isBodyPaused bool
	// isGRPCRequest and awaitsGRPCStatus belong to loop. awaitsGRPCStatus means that the
	// response is gRPC too, so that its client takes a failure from the trailers.
	isGRPCRequest, awaitsGRPCStatus bool
}

func (r *relay) makeRemote() {
	if r.loop != nil && !r.isRemote {
		r.isRemote = true
	}
}

func (r *relay) postToExchange(task func()) {
	r.loop.Post(func() {
		if r.exchange.IsActive() {
			task()
		}
	})
}

func (r *relay) postToStream(task func()) {
	r.stream.connection.mailbox.post(func() {
		if r.stream.response == responseOpen {
			task()
		}
	})
}

func (r *relay) start(dispatcher *dispatch.Dispatcher, request dispatch.Request) {
	if !r.isRemote {
		r.startExchange(dispatcher, request)
	} else if !r.loop.Post(func() { r.startExchange(dispatcher, request) }) {
		r.endResponse(responseAborted, nil)
	}
}

func (r *relay) startExchange(dispatcher *dispatch.Dispatcher, request dispatch.Request) {
	r.isGRPCRequest = rewrite.IsGRPCContentType(request.Head.GetValue(http1.FieldContentType)) && request.Head.AcceptsTrailers
	r.exchange.Begin(dispatcher, request, r)
	r.exchange.Start()
}

func (r *relay) resume(pinning dispatch.Pinning) {
	if r.isRemote {
		r.postToExchange(func() { r.exchange.Resume(pinning) })
	} else if r.exchange.IsActive() {
		r.exchange.Resume(pinning)
	}
}

// writeBody is dispatch.Exchange.WriteBody. After it returns false, stream.resumeBody follows once.
func (r *relay) writeBody(data []byte) (mayContinue bool) {
	if !r.isRemote {
		return r.writeExchangeBody(data)
	}
	copied := bytes.Clone(data)
	r.postToExchange(func() {
		if r.writeExchangeBody(copied) {
			r.postToStream(r.stream.resumeBody)
		}
	})
	return false
}

func (r *relay) writeExchangeBody(data []byte) (mayContinue bool) {
	r.isBodyPaused = !r.exchange.WriteBody(data)
	return !r.isBodyPaused
}

func (r *relay) endBody(trailers []byte) {
	if r.isRemote {
		r.postToExchange(func() { r.endExchangeBody(trailers) })
	} else {
		r.endExchangeBody(trailers)
	}
}

func (r *relay) endExchangeBody(trailers []byte) {
	if len(trailers) > http1.MaxTrailerSize {
		r.exchange.RejectBody(rewrite.DescribeParseError(http1.ErrTrailersTooLarge))
	} else {
		r.exchange.EndBody(trailers)
	}
}

func (r *relay) consume(byteCount int) {
	if !r.isRemote {
		r.exchange.Consume(byteCount)
		return
	}
	// The session's window is far larger, so small amounts can wait and save a wake-up.
	const minReportSize = 8 << 10
	if r.stream.unreportedBytes += byteCount; r.stream.unreportedBytes >= minReportSize {
		total := r.stream.unreportedBytes
		r.stream.unreportedBytes = 0
		r.postToExchange(func() { r.exchange.Consume(total) })
	}
}

func (r *relay) cancel() {
	if r.isRemote {
		r.loop.Post(r.exchange.Cancel)
	} else {
		r.exchange.Cancel()
	}
}

func (r *relay) OnPending(wait dispatch.HostWait) {
	if r.isRemote {
		r.postToStream(func() { r.stream.recordHostWait(wait) })
	} else {
		r.stream.recordHostWait(wait)
	}
}

func (r *relay) OnLeased() {
	if !r.isRemote {
		r.stream.handleLease(&r.exchange)
		return
	}
	copied := r.exchange
	r.postToStream(func() { r.stream.handleLease(&copied) })
}

// OnRerouted always posts, since other exchanges may start as a result.
func (r *relay) OnRerouted(service string, missingRevision naming.Revision) {
	r.postToStream(func() { r.stream.handleReroute(service, missingRevision) })
}

// OnWritable always posts, so that no write happens within the session's callback.
func (r *relay) OnWritable() {
	if r.isBodyPaused {
		r.isBodyPaused = false
		r.postToStream(r.stream.resumeBody)
	}
}

func (r *relay) OnResponseHead(head *session.ResponseHead) {
	r.awaitsGRPCStatus = r.isGRPCRequest && head.BodyLength == session.UnknownLength && rewrite.FindGRPCContentType(head.Text) != ""
	shouldClose := r.exchange.ShouldClose()
	if !r.isRemote {
		r.stream.sendHead(head, shouldClose)
		return
	}
	copied := *head
	copied.Text = bytes.Clone(head.Text)
	r.postToStream(func() { r.stream.sendHead(&copied, shouldClose) })
}

func (r *relay) OnResponseData(data []byte) {
	if !r.isRemote {
		r.stream.sendData(data)
		return
	}
	copied := bytes.Clone(data)
	r.postToStream(func() { r.stream.sendData(copied) })
}

func (r *relay) OnEarlyResponseEnd(trailers []byte) {
	if copied := bytes.Clone(trailers); r.isRemote {
		r.postToStream(func() { r.stream.endResponseEarly(copied) })
	} else {
		r.stream.endResponseEarly(copied)
	}
}

func (r *relay) OnResponseEnd(trailers []byte) { r.endResponse(responseEnded, bytes.Clone(trailers)) }

func (r *relay) OnAborted(cause *rewrite.Refusal) {
	if r.awaitsGRPCStatus {
		r.endResponse(responseEnded, cause.AppendGRPCStatus(nil))
	} else {
		r.endResponse(responseAborted, nil)
	}
}

func (r *relay) endResponse(state responseState, trailers []byte) {
	if r.isRemote {
		r.postToStream(func() { r.stream.endResponse(state, trailers) })
	} else {
		r.stream.endResponse(state, trailers)
	}
}

func (r *relay) OnRefused(refusal *rewrite.Refusal) {
	copied, id, shouldClose := *refusal, *r.exchange.GetID(), r.exchange.ShouldClose()
	if r.isRemote {
		r.postToStream(func() { r.stream.sendRefusal(&copied, id, shouldClose) })
	} else {
		r.stream.sendRefusal(refusal, id, shouldClose)
	}
}
