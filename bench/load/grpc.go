package load

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"cirrus.example/cirrus/bench/payload"
)

// errNeedsConnection ends a call that grpc-go wants to make on another connection, because it has not
// sent the call or a GOAWAY shows that the router has not processed it. A record covers one connection.
var errNeedsConnection = errors.New("the connection was closed before the router took the call")

// grpcTransport makes one call with grpc-go. The method is the target, and each body is the concatenation of its messages.
type grpcTransport struct {
	*exchange
	socket     net.Conn
	connection *grpc.ClientConn
	stream     grpc.ClientStream
	unread     []byte
}

func connectGRPC(e *exchange) (transport, error) {
	socket, err := e.dial(e.selectRouter())
	if err != nil {
		return nil, err
	}
	_ = socket.SetDeadline(e.deadline)
	var isSocketUsed atomic.Bool
	dial := func(context.Context, string) (net.Conn, error) {
		if isSocketUsed.Swap(true) {
			return nil, errNeedsConnection
		}
		return socket, nil
	}
	// The socket already has TLS if the endpoint needs it.
	connection, err := grpc.NewClient("passthrough:///"+e.getHost(), grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &grpcTransport{exchange: e, socket: socket, connection: connection}, nil
}

func (t *grpcTransport) roundTrip(ctx context.Context, target string, bodySize int64) (*http.Response, error) {
	// grpc-go reports an expired deadline before ctx does, which would make an abort look like a failure.
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, cancel)
	var err error
	if t.stream, err = t.connection.NewStream(callContext, &grpc.StreamDesc{ServerStreams: true}, target, grpc.ForceCodec(rawCodec{})); err != nil {
		return nil, t.recordStatus(err)
	}
	message, _ := io.ReadAll(payload.NewBody(t.record.ID, bodySize))
	_ = t.stream.SendMsg(&message) // RecvMsg reports the errors of both calls.
	fields, _ := t.stream.Header()
	if fields == nil { // The call has ended without a response head.
		err = t.recordStatus(t.stream.RecvMsg(&t.unread))
		if fields = t.stream.Trailer(); len(fields.Get("cirrus-error")) == 0 {
			return nil, err
		}
	}
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}
	for name, values := range fields {
		response.Header[http.CanonicalHeaderKey(name)] = values
	}
	if err == nil {
		response.Body = io.NopCloser(t)
	}
	return response, nil
}

// Read returns io.EOF only if the call ended with the status OK.
func (t *grpcTransport) Read(buffer []byte) (int, error) {
	if len(t.unread) == 0 {
		if err := t.stream.RecvMsg(&t.unread); err != nil {
			return 0, t.recordStatus(err)
		}
	}
	count := copy(buffer, t.unread)
	t.unread = t.unread[count:]
	return count, nil
}

func (t *grpcTransport) recordStatus(err error) error {
	if !errors.Is(err, io.EOF) {
		t.record.GRPCCode = status.Code(err).String()
	}
	if strings.Contains(err.Error(), errNeedsConnection.Error()) { // grpc-go keeps only the text of a dial error.
		return errNeedsConnection
	}
	return err
}

func (t *grpcTransport) release() {
	t.connection.Close()
	t.socket.Close()
}

// rawCodec encodes a *[]byte as its bytes.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = data
	return nil
}
