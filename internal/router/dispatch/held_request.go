package dispatch

import (
	"bytes"

	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	// pauseThreshold is the body size at which a request without a lease stops
	// being read. The rest waits in the client and in socket buffers.
	pauseThreshold  = 4 << 10
	maxHeldBodySize = pauseThreshold + reactor.MaxInputSize
	// maxPooledHeadSize keeps one large head from enlarging a pooled buffer for good.
	maxPooledHeadSize = 8 << 10
)

// heldRequest is the copy of a request that is kept so that it can be sent to a
// host later, or sent again after a rejection.
type heldRequest struct {
	head          session.RequestHead
	body          reactor.Buffer
	trailers      []byte
	contentLength int64
	receiveWindow int64
	isEnded       bool
	// isDropped means that the body outgrew the copy, after a lease was granted.
	isDropped bool
}

func (h *heldRequest) initialize(request Request, id *session.RequestID) {
	h.head = session.RequestHead{
		Text:         rewrite.AppendAppHead(h.head.Text[:0], request.Head, request.Peer, id),
		Framing:      rewrite.SelectFraming(request.Head),
		IsHeadMethod: request.Head.IsHead(),
	}
	h.contentLength, h.receiveWindow = max(request.Head.ContentLength, 0), request.ReceiveWindow
}

// computeMaxSize returns the size that the copy can reach before the next lease.
func (h *heldRequest) computeMaxSize() int64 {
	bodySize := int64(max(h.body.Len(), pauseThreshold)+reactor.MaxInputSize) + h.receiveWindow
	switch {
	case h.isEnded:
		bodySize = int64(h.body.Len() + len(h.trailers))
	case h.head.Framing != session.BodyChunked:
		bodySize = min(bodySize, h.contentLength)
	}
	return int64(len(h.head.Text)) + bodySize
}

func (h *heldRequest) end(trailers []byte) { h.isEnded, h.trailers = true, bytes.Clone(trailers) }

func (h *heldRequest) drop() {
	h.isDropped = true
	h.body.Reset()
}

func (h *heldRequest) writeTo(stream *session.ClientStream) (mayContinue bool) {
	stream.WriteHead(&h.head)
	mayContinue = h.body.Len() == 0 || stream.Write(h.body.Bytes())
	if h.isEnded {
		stream.End(h.trailers)
	}
	return mayContinue
}

// reset keeps the head's buffer for the next request.
func (h *heldRequest) reset() {
	h.body.Reset()
	text := h.head.Text
	if *h = (heldRequest{}); cap(text) <= maxPooledHeadSize {
		h.head.Text = text
	}
}
