// Command app is the HTTP and gRPC server that the protocol tests deploy.
// With the argument "grpc" it serves gRPC, with "h2c" only HTTP/2, with "page" a web
// page, and otherwise transfers over HTTP/1.1.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	"cirrus.example/cirrus/bench/payload"
)

func main() {
	listener, err := net.Listen("tcp", ":"+os.Getenv("PORT"))
	if err != nil {
		log.Fatal(err)
	}
	if slices.Contains(os.Args, "grpc") {
		server := grpc.NewServer()
		testpb.RegisterTestServiceServer(server, testService{})
		reflection.Register(server)
		log.Fatal(server.Serve(listener))
	}
	if slices.Contains(os.Args, "h2c") {
		server := &http.Server{Handler: &requestRecorder{}, Protocols: &http.Protocols{}}
		server.Protocols.SetUnencryptedHTTP2(true)
		log.Fatal(server.Serve(listener))
	}
	if slices.Contains(os.Args, "page") {
		log.Fatal(http.Serve(listener, newPageHandler()))
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(serveTransfer)))
}

// requestRecorder answers with a line for each request so far.
type requestRecorder struct {
	mutex sync.Mutex
	lines []byte
}

func (h *requestRecorder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lines = fmt.Appendln(h.lines, r.Method, r.URL.Path)
	_, _ = w.Write(h.lines)
}

// serveTransfer verifies a body of `upload` bytes and sends one of `download`
// bytes. Each request field is repeated with the prefix Seen-.
func serveTransfer(w http.ResponseWriter, r *http.Request) {
	uploadSize, _ := strconv.ParseInt(r.URL.Query().Get("upload"), 10, 64)
	downloadSize, _ := strconv.ParseInt(r.URL.Query().Get("download"), 10, 64)
	if err := payload.Verify(r.Body, "", uploadSize); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	for name, values := range r.Header {
		w.Header()["Seen-"+name] = values
	}
	_, _ = payload.NewBody("", downloadSize).WriteTo(w)
}

type testService struct {
	testpb.UnimplementedTestServiceServer
}

// UnaryCall answers with a trailers-only response.
func (testService) UnaryCall(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
	return nil, status.Error(codes.FailedPrecondition, "error from the app")
}

// EmptyCall ends the process without a response.
func (testService) EmptyCall(context.Context, *testpb.Empty) (*testpb.Empty, error) {
	panic("crash requested by EmptyCall")
}

// FullDuplexCall echoes each message at once, and sends a trailer.
func (testService) FullDuplexCall(stream testpb.TestService_FullDuplexCallServer) error {
	stream.SetTrailer(metadata.Pairs("app-trailer", "present"))
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = stream.Send(&testpb.StreamingOutputCallResponse{Payload: request.GetPayload()})
		}
		if err != nil {
			return err
		}
	}
}
