package harness

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"cirrus.example/cirrus/bench/payload"
)

// EventStream is an open server-sent event stream from the test app.
type EventStream struct {
	*http.Response
	id        string
	reader    *bufio.Reader
	nextIndex int
}

// OpenEventStream requests count events, interval apart, and reads the first.
func OpenEventStream(client *http.Client, service, id string, count int, interval time.Duration) (*EventStream, error) {
	response, err := client.Get(FormatURL(service, fmt.Sprintf("/events?id=%s&count=%d&interval=%dus", id, count, interval.Microseconds())))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("stream %s: status %d, Cirrus-Error %q", id, response.StatusCode, response.Header.Get("Cirrus-Error"))
	}
	stream := &EventStream{Response: response, id: id, reader: bufio.NewReaderSize(response.Body, 256)}
	return stream, stream.ReadEvent()
}

// ReadEvent reads and verifies the next event. It returns io.EOF at a clean end of the stream.
func (s *EventStream) ReadEvent() error {
	s.nextIndex++
	return payload.ReadEvent(s.reader, s.id, s.nextIndex-1)
}

// Close aborts the stream.
func (s *EventStream) Close() error { return s.Body.Close() }

// WebSocket is an open WebSocket to the test app's echo endpoint.
type WebSocket struct {
	*websocket.Conn
	Header    http.Header
	id        string
	nextIndex int
}

// OpenWebSocket connects and exchanges one message.
func OpenWebSocket(ctx context.Context, client *http.Client, service, id string) (*WebSocket, error) {
	connection, response, err := websocket.Dial(ctx, FormatURL(service, "/websocket?id="+id), &websocket.DialOptions{HTTPClient: client})
	if err != nil {
		return nil, err
	}
	socket := &WebSocket{Conn: connection, Header: response.Header, id: id}
	return socket, socket.ExchangeMessage(ctx)
}

// ExchangeMessage sends the next message and verifies its echo.
func (s *WebSocket) ExchangeMessage(ctx context.Context) error {
	s.nextIndex++
	return payload.ExchangeMessage(ctx, s.Conn, s.id, s.nextIndex-1)
}
