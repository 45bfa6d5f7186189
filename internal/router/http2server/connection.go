package http2server

import (
	"context"
	"net/http"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/failure"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/gateway"
	"cirrus.example/cirrus/internal/router/routing"
)

// connection is what the streams of one HTTP/2 connection share.
type connection struct {
	peer       gateway.Peer
	dispatcher *dispatch.Dispatcher

	mutex        sync.Mutex
	pins         dispatch.Pins
	firstStreams map[string]*firstStream // by service, until it is pinned
}

// firstStream is the stream whose lease pins a service. Its siblings wait for
// it, since two unpinned requests could get different revisions.
type firstStream struct {
	service string
	done    chan struct{}
	// refusalCode is set before done is closed. The siblings share a refusal:
	// trying in turn, each could wait for a whole wake timeout.
	refusalCode failure.Code
}

func (c *connection) serveStream(w http.ResponseWriter, r *http.Request) {
	head, err := convertRequest(r)
	var refusal *gateway.Refusal
	if err != nil {
		refusal = new(gateway.DescribeParseError(err))
	} else {
		refusal = gateway.CheckMaxForwards(head)
	}
	if refusal != nil {
		refused := newStream(c, c.dispatcher)
		refused.post(func() { refused.queueRefusal(refusal, new(c.dispatcher.RecordInvalidRequest(head, &c.peer, refusal))) })
		refused.writeResponse(r.Context(), w)
		return
	}
	request := dispatch.Request{Head: head, Peer: &c.peer, Route: c.dispatcher.Resolve(routing.NormalizeHost(r.Host))}
	served := newStream(c, c.dispatcher.SelectDispatcher(request.Route.Service, c.peer.PlacementKey))
	if served.first, err = c.waitForPin(r.Context(), &request); err != nil {
		return
	}
	served.post(func() {
		served.exchange.Begin(served.dispatcher, request, served)
		served.exchange.Start()
	})
	if !head.HasBody() {
		served.writeResponse(r.Context(), w)
		return
	}
	upload, endUpload := context.WithCancel(r.Context())
	go func() {
		defer endUpload()
		served.relayRequestBody(r)
	}()
	if served.writeResponse(r.Context(), w); served.status >= http.StatusMultipleChoices {
		waitForUpload(upload, w)
	}
}

// waitForUpload lets a client read a refusal before its unfinished upload is
// reset. curl discards a response body that arrives together with the reset.
func waitForUpload(upload context.Context, w http.ResponseWriter) {
	const timeout = 250 * time.Millisecond
	if upload.Err() == nil && http.NewResponseController(w).Flush() == nil {
		select {
		case <-upload.Done():
		case <-time.After(timeout):
		}
	}
}

// waitForPin completes request with the connection's pin. If there is none, it
// makes the caller the service's first stream, who must call finishFirstStream.
func (c *connection) waitForPin(ctx context.Context, request *dispatch.Request) (*firstStream, error) {
	for request.Refusal == failure.None {
		first := c.findFirstStream(request)
		if first == nil || request.IsAwaited {
			return first, nil
		}
		switch {
		case !c.dispatcher.WaitInBuffer(ctx, request, first.done):
			request.Refusal = failure.QueueFull
		case ctx.Err() != nil:
			return nil, ctx.Err()
		default:
			request.Refusal = first.refusalCode
		}
	}
	return nil, nil
}

// findFirstStream returns nil if the service is pinned.
func (c *connection) findFirstStream(request *dispatch.Request) *firstStream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Revision = c.pins.Get(request.Route); request.Revision != 0 {
		return nil
	}
	service := request.Route.Service
	if request.IsAwaited = c.firstStreams[service] == nil; request.IsAwaited {
		c.firstStreams[service] = &firstStream{service: service, done: make(chan struct{})}
	}
	return c.firstStreams[service]
}

func (c *connection) addPin(exchange *dispatch.Exchange) (isFull bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pins.Add(exchange)
	return c.pins.IsFull()
}

func (c *connection) finishFirstStream(first *firstStream, refusalCode failure.Code) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.firstStreams, first.service)
	first.refusalCode = refusalCode
	close(first.done)
}
