package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/bench/workload"
)

const (
	connectTimeout = 10 * time.Second
	// A slow reader takes slowReadBytes every slowReadInterval, which is 100 KB/s.
	slowReadBytes    = 2000
	slowReadInterval = 20 * time.Millisecond
	// abortWindow extends an operation's expected duration, so that some aborts fall inside a wake.
	abortWindow = 5 * time.Millisecond
)

var (
	errPlatform       = errors.New("platform error")
	errTrafficTimeout = errors.New("timeout of the traffic entry")
	errTruncated      = errors.New("the client closed its socket during a write")
)

// transport carries the request of one exchange in one protocol.
type transport interface {
	// roundTrip and the body of its response fail when ctx ends, and at the deadline of the exchange.
	roundTrip(ctx context.Context, target string, bodySize int64) (*http.Response, error)
	// release closes the connection or returns it to its pool.
	release()
}

// exchange is one request or stream in progress.
type exchange struct {
	workload.Operation
	generator *Generator
	record    *history.Record
	transport transport
	deadline  time.Time
	// abort ends the context of the exchange.
	abort context.CancelFunc
	// isReusable means that an HTTP/1.1 connection can carry another request.
	isReusable bool
}

func (e *exchange) run(ctx context.Context) (history.Outcome, error) {
	duration := time.Duration(e.MessageCount-1) * e.MessageInterval
	if e.Traffic.Kind == workload.KindRequest {
		ctx, duration = context.Background(), e.AppDelay
		if e.ReadsSlowly {
			duration += time.Duration(e.ResponseBytes/slowReadBytes) * slowReadInterval
		}
	}
	ctx, e.abort = context.WithCancel(ctx)
	defer e.abort()
	e.deadline = time.Now().Add(2*duration + cmp.Or(e.generator.Timeout, defaultTimeout))
	if err := e.connect(); errors.Is(err, errTruncated) {
		return history.Aborted, nil
	} else if err != nil {
		return history.ConnectFailed, err
	}
	defer e.transport.release()
	if timeout := e.Traffic.Timeout.Duration; timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, time.Unix(0, e.record.StartTime).Add(timeout), errTrafficTimeout)
		defer cancel()
	}
	if e.AbortPosition > 0 && !e.Traffic.AbortsUploads {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(e.AbortPosition*float64(duration+abortWindow)))
		defer cancel()
	}
	var err error
	switch e.Traffic.Kind {
	case workload.KindWebSocket:
		err = e.runWebSocket(ctx)
	case workload.KindEvents:
		err = e.runEvents(ctx)
	default:
		err = e.runRequest(ctx)
	}
	wasAborted := ctx.Err() != nil
	switch {
	case err == nil:
		return history.Complete, nil
	case errors.Is(err, errPlatform):
		return history.PlatformError, nil
	case errors.Is(err, payload.ErrMismatch):
		return history.Wrong, err
	case wasAborted && errors.Is(context.Cause(ctx), errTrafficTimeout):
		return history.DeadlineExceeded, nil
	case wasAborted:
		return history.Aborted, nil
	case errors.Is(err, errNeedsConnection):
		return history.ConnectFailed, err
	case !time.Now().Before(e.deadline):
		return history.TimedOut, err
	default:
		return history.Broken, err
	}
}

func (e *exchange) connect() (err error) {
	e.UsesNewConnection = e.UsesNewConnection || e.truncatesUpload() || e.Traffic.Endpoint == workload.EndpointProxy
	switch e.Traffic.Protocol {
	case workload.ProtocolHTTP2:
		e.transport, err = connectHTTP2(e)
	case workload.ProtocolGRPC:
		e.transport, err = connectGRPC(e)
	default:
		e.transport, err = connectHTTP1(e)
	}
	return err
}

func (e *exchange) getHost() string {
	if e.Group.RunsRealApps() {
		return e.record.Service + "." + newRealService(e.Group, e.ServiceIndex).Project + "." + e.generator.Domain
	}
	return e.record.Service + "." + e.generator.Domain
}

func (e *exchange) sendRequest(ctx context.Context, target string, bodySize int64) (*http.Response, error) {
	if bodySize > 0 {
		target += "&upload=" + strconv.FormatInt(bodySize, 10)
	}
	response, err := e.transport.roundTrip(ctx, target, bodySize)
	if err != nil {
		return nil, err
	}
	return response, e.recordResponse(response, http.StatusOK)
}

func (e *exchange) recordResponse(response *http.Response, expectedStatus int) error {
	record, header := e.record, response.Header
	record.FirstByteTime, record.Status = time.Now().UnixNano(), response.StatusCode
	record.Revision, record.Instance, record.AppVersion = header.Get("Cirrus-Revision"), header.Get("Cirrus-Instance"), header.Get("App-Version")
	record.ErrorCode, record.Delivery, record.RetryAfter = header.Get("Cirrus-Error"), header.Get("Cirrus-Delivery"), header.Get("Retry-After")
	record.IsWake, record.BootID = header.Get("Cirrus-Wake") == "true", header.Get("App-Boot-Id")
	if text := header.Get("App-Delay"); text != "" {
		nanoseconds, _ := strconv.ParseInt(text, 10, 64)
		record.AppDelay = time.Duration(nanoseconds)
	}
	if record.ErrorCode != "" {
		return errPlatform
	}
	if response.StatusCode != expectedStatus {
		return fmt.Errorf("%w: status %d", payload.ErrMismatch, response.StatusCode)
	}
	return nil
}

func (e *exchange) runRequest(ctx context.Context) error {
	if e.Group.RunsRealApps() {
		return e.runRealRequest(ctx)
	}
	var target strings.Builder
	fmt.Fprintf(&target, "/work?id=%s&size=%d", e.record.ID, e.ResponseBytes)
	if e.AppDelay > 0 {
		fmt.Fprintf(&target, "&delay=%dus", e.AppDelay.Microseconds())
	}
	response, err := e.sendRequest(ctx, target.String(), e.RequestBytes)
	if errors.Is(err, errPlatform) && e.RequestBytes == 0 {
		_, readError := io.Copy(io.Discard, response.Body)
		e.isReusable = readError == nil && !response.Close
	}
	if err != nil {
		return err
	}
	err = payload.Verify(e.limitReadRate(response.Body), e.record.ID, e.ResponseBytes)
	e.isReusable = err == nil && !response.Close
	return err
}

func (e *exchange) runEvents(ctx context.Context) error {
	response, err := e.sendRequest(ctx, fmt.Sprintf("/events?id=%s&count=%d&interval=%dus", e.record.ID, e.MessageCount, e.MessageInterval.Microseconds()), 0)
	if err != nil {
		return err
	}
	body := e.limitReadRate(response.Body)
	for index := range e.MessageCount {
		if err := payload.ReadEvent(body, e.record.ID, index); errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: clean end after %d of %d events", payload.ErrMismatch, index, e.MessageCount)
		} else if err != nil {
			return err
		}
		e.countMessage(e.record.StartTime + int64(index)*int64(e.MessageInterval))
	}
	return payload.Verify(body, e.record.ID, 0)
}

func (e *exchange) runWebSocket(ctx context.Context) error {
	connection := e.transport.(*http1Transport).bindContext(ctx)
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return connection.Conn, nil }}
	socket, response, err := websocket.Dial(context.Background(), "http://"+e.getHost()+"/websocket?id="+e.record.ID, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}})
	if response != nil {
		err = cmp.Or(e.recordResponse(response, http.StatusSwitchingProtocols), err)
	}
	if err != nil {
		return err
	}
	defer func() { _ = socket.CloseNow() }()
	for index := range e.MessageCount {
		if index > 0 {
			select {
			case <-time.After(e.MessageInterval):
			case <-ctx.Done():
			}
		}
		sendTime := time.Now()
		if err := payload.ExchangeMessage(context.Background(), socket, e.record.ID, index); websocket.CloseStatus(err) != -1 {
			return fmt.Errorf("%w: %w", payload.ErrMismatch, err) // The app never sends the first close frame.
		} else if err != nil {
			return err
		}
		e.countMessage(sendTime.UnixNano())
	}
	return socket.Close(websocket.StatusNormalClosure, "")
}

func (e *exchange) countMessage(earliestSendTime int64) {
	e.record.OpenUntilTime = earliestSendTime
	e.record.MessageCount++
	e.generator.MessageCount.Add(1)
}

func (e *exchange) limitReadRate(reader io.Reader) io.Reader {
	if e.ReadsSlowly {
		return slowReader{reader}
	}
	return reader
}

type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(slowReadInterval)
	return r.Reader.Read(buffer[:min(len(buffer), slowReadBytes)])
}
