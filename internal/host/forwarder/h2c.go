package forwarder

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// minH2CReadSize is the buffer that a quiet stream holds. It doubles while reads fill it.
const minH2CReadSize = 2 << 10

// h2cRelay is the upstream of one request to an HTTP/2 app. The HTTP/2 client
// blocks, so a goroutine makes the round trip and posts the results to the loop.
type h2cRelay struct {
	exchange *exchange
	endpoint *Endpoint
	ctx      context.Context
	cancel   context.CancelFunc
	writable chan struct{} // one signal for each forwarded piece of the response
	body     h2cRequestBody
}

func newH2CRelay(owner *exchange, endpoint *Endpoint) *h2cRelay {
	relay := &h2cRelay{exchange: owner, endpoint: endpoint, writable: make(chan struct{}, 1)}
	relay.ctx, relay.cancel = context.WithCancel(context.Background())
	relay.body.exchange, relay.body.changed.L = owner, &relay.body.mutex
	return relay
}

func (r *h2cRelay) sendHead(head *session.RequestHead) {
	text, hasBody := bytes.Clone(head.Text), head.Framing == session.BodySized || head.Framing == session.BodyChunked
	go func() {
		defer r.abort()
		request, err := r.newRequest(text, hasBody)
		if err == nil {
			err = r.performRoundTrip(request)
		}
		if err != nil {
			r.exchange.postToLoop(func() { r.exchange.failConnection(err) })
		}
	}()
}

func (r *h2cRelay) sendData(data []byte) { r.body.update(func() { r.body.buffer.Append(data) }) }

func (r *h2cRelay) sendEnd(trailers []byte) {
	r.body.update(func() { r.body.trailerText, r.body.hasEnded = bytes.Clone(trailers), true })
}

func (r *h2cRelay) resumeResponse() {
	select {
	case r.writable <- struct{}{}:
	default:
	}
}

func (r *h2cRelay) abort() {
	r.cancel()
	_ = r.body.Close()
}

func (r *h2cRelay) newRequest(text []byte, hasBody bool) (*http.Request, error) {
	var parsed http1.Request
	if _, err := parsed.Parse(text); err != nil {
		return nil, err
	}
	// An opaque URL reaches the app byte for byte. With "//" it must repeat the
	// host, which the HTTP/2 client then removes.
	target := &url.URL{Scheme: "http", Host: string(parsed.Host), Opaque: string(parsed.Target)}
	if strings.HasPrefix(target.Opaque, "//") {
		target.Opaque = "//" + target.Host + target.Opaque
	}
	// A nil User-Agent suppresses the library's default.
	request := &http.Request{Method: string(parsed.Method), URL: target, Header: http.Header{"User-Agent": nil}}
	addFields(request.Header, parsed.Fields)
	if parsed.AcceptsTrailers {
		request.Header.Set("Te", "trailers")
	}
	if hasBody {
		r.body.trailers = http.Header{}
		request.Body, request.ContentLength, request.Trailer = &r.body, parsed.ContentLength, r.body.trailers
	}
	trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, header textproto.MIMEHeader) error {
		if status == http.StatusSwitchingProtocols {
			return errUnrequestedUpgrade
		}
		r.forwardHead(&http.Response{StatusCode: status, Header: http.Header(header)}, false)
		return r.ctx.Err()
	}}
	return request.WithContext(httptrace.WithClientTrace(r.ctx, trace)), nil
}

func (r *h2cRelay) performRoundTrip(request *http.Request) error {
	connection, err := r.endpoint.h2c.reserve(r.endpoint)
	if err != nil {
		r.exchange.postToLoop(func() { r.exchange.rejectUnconnected(err) })
		return nil
	}
	defer r.endpoint.h2c.release(connection)
	response, err := connection.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if hasBody := r.forwardHead(response, request.Method == http.MethodHead); !hasBody {
		return nil
	}
	return r.forwardBody(response)
}

// forwardHead also completes the exchange if the head is the whole response, as a gRPC error is.
func (r *h2cRelay) forwardHead(response *http.Response, isHeadMethod bool) (hasBody bool) {
	for name := range response.Trailer {
		response.Header.Add("Trailer", name)
		response.ContentLength = session.UnknownLength // HTTP/1.1 has trailers only after a chunked body
	}
	response.Header.Del("Content-Length")
	if response.ContentLength >= 0 {
		response.Header.Set("Content-Length", strconv.FormatInt(response.ContentLength, 10))
	}
	head := formatResponseHead(nil, &http1.Response{
		Head:   http1.Head{Fields: listFields(response.Header), ContentLength: response.ContentLength},
		Status: response.StatusCode,
		Reason: []byte(http.StatusText(response.StatusCode)),
	}, isHeadMethod)
	r.exchange.postToLoop(func() {
		if err := r.exchange.forwardHead(&head); err != nil {
			r.exchange.failInstance(err)
		} else if head.BodyLength == 0 && !head.IsInterim() {
			r.exchange.complete(nil)
		}
	})
	return head.BodyLength != 0
}

func (r *h2cRelay) forwardBody(response *http.Response) error {
	buffer, remaining := make([]byte, minH2CReadSize), response.ContentLength
	for {
		byteCount, err := response.Body.Read(buffer)
		data := buffer[:byteCount]
		if remaining -= int64(byteCount); remaining == 0 && err == nil {
			// The last bytes of a sized body wait for the end, so that the release precedes them.
			_, err = response.Body.Read(make([]byte, 1))
		}
		r.exchange.postToLoop(func() {
			if r.exchange.stream.Write(data) {
				r.resumeResponse()
			}
			if errors.Is(err, io.EOF) {
				r.exchange.complete(formatTrailers(response.Trailer))
			}
		})
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case <-r.writable:
		case <-r.ctx.Done():
			return nil
		}
		if byteCount == len(buffer) && len(buffer) < reactor.ReadSize {
			buffer = make([]byte, 2*len(buffer))
		}
	}
}

func addFields(header http.Header, fields []http1.Field) {
	for _, field := range fields {
		if !field.Kind.IsHopByHop() {
			header.Add(string(field.Name), string(field.Value))
		}
	}
}

func listFields(header http.Header) (fields []http1.Field) {
	for name, values := range header {
		for _, value := range values {
			fields = append(fields, http1.Field{Name: []byte(name), Value: []byte(value), Kind: http1.ClassifyField(name)})
		}
	}
	return fields
}

func formatTrailers(trailers http.Header) (text []byte) {
	for _, field := range listFields(trailers) {
		if field.Kind == http1.FieldOther {
			text = http1.AppendField(text, field.Name, field.Value)
		}
	}
	return text
}

// h2cRequestBody passes the request body from the loop to the HTTP/2 client.
// The session's flow control bounds its buffer.
type h2cRequestBody struct {
	exchange *exchange
	trailers http.Header // the request's Trailer, which Read fills at the end

	mutex       sync.Mutex
	changed     sync.Cond
	buffer      reactor.Buffer
	trailerText []byte
	hasEnded    bool
	isClosed    bool
}

func (b *h2cRequestBody) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed {
		change()
		b.changed.Signal()
	}
}

func (b *h2cRequestBody) Read(output []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.buffer.Len() == 0 {
		if b.isClosed {
			return 0, io.ErrClosedPipe
		}
		if b.hasEnded {
			fields, err := http1.ParseFields(nil, b.trailerText)
			b.trailerText = nil
			addFields(b.trailers, fields)
			return 0, cmp.Or(err, io.EOF)
		}
		b.changed.Wait()
	}
	byteCount := copy(output, b.buffer.Bytes())
	b.buffer.Discard(byteCount)
	if !b.hasEnded {
		b.exchange.postToLoop(func() { b.exchange.stream.Consume(byteCount) })
	}
	return byteCount, nil
}

func (b *h2cRequestBody) Close() error {
	b.update(func() {
		b.buffer.Reset()
		b.isClosed = true
	})
	return nil
}
