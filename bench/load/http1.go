package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/bench/workload"
)

type http1Transport struct {
	*exchange
	connection  *connection
	cancelAbort func() bool
}

func connectHTTP1(e *exchange) (transport, error) {
	t := &http1Transport{exchange: e}
	if e.Traffic.Kind == workload.KindRequest && !e.UsesNewConnection {
		t.connection = e.generator.pool.take(t.getPoolKey())
	}
	if t.connection == nil {
		socket, err := e.dial(e.selectRouter())
		if err != nil {
			return nil, err
		}
		t.connection = &connection{Conn: socket, reader: bufio.NewReader(socket), id: e.record.ID, router: e.record.Router, connectTime: e.record.StartTime}
	}
	e.record.Router, e.record.Connection, e.record.ConnectTime = t.connection.router, t.connection.id, t.connection.connectTime
	return t, nil
}

func (t *http1Transport) getPoolKey() poolKey {
	return poolKey{service: t.record.Service, endpoint: t.Traffic.Endpoint}
}

// bindContext returns the connection, which closes when ctx ends. It must be called once before release.
func (t *http1Transport) bindContext(ctx context.Context) *connection {
	_ = t.connection.SetDeadline(t.deadline)
	t.cancelAbort = context.AfterFunc(ctx, func() { t.connection.Close() })
	return t.connection
}

func (t *http1Transport) roundTrip(ctx context.Context, target string, bodySize int64) (*http.Response, error) {
	connection := t.bindContext(ctx)
	var err error
	if bodySize == 0 {
		_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target, t.getHost())
	} else {
		writer := bufio.NewWriter(struct{ io.Writer }{connection})
		fmt.Fprintf(writer, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n", target, t.getHost(), bodySize)
		_, _ = payload.NewBody(t.record.ID, bodySize).WriteTo(writer)
		err = writer.Flush()
	}
	// A refusal can be readable although the upload failed.
	response, readError := http.ReadResponse(connection.reader, nil)
	if readError != nil {
		return nil, errors.Join(err, readError)
	}
	return response, nil
}

func (t *http1Transport) release() {
	if t.cancelAbort() && t.isReusable && !t.UsesNewConnection {
		t.generator.pool.put(t.getPoolKey(), t.connection)
	} else {
		t.connection.Close()
	}
}
