package cli

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
)

func runWithController(t *testing.T, handler http.Handler, arguments ...string) (stdout string, err error) {
	controller := httptest.NewServer(handler)
	defer controller.Close()
	t.Setenv("CIRRUS_API_URL", controller.URL)
	t.Setenv("CIRRUS_TOKEN", "token")
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err = root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestNodeCommandIsRepeatedOnlyAfterAnInterruption(t *testing.T) {
	for _, verb := range []string{"drain", "remove", "remove --force"} {
		for _, isInterrupted := range []bool{true, false} {
			var callCount atomic.Int32
			_, err := runWithController(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodHead { // a probe of the client's watchdog
					return
				}
				if r.URL.Path == cirrusv1connect.AdminServiceListNodesProcedure {
					w.Header().Set("Content-Type", "application/proto")
					return
				}
				switch count := callCount.Add(1); {
				case count == 1 && isInterrupted:
					panic(http.ErrAbortHandler)
				case count <= 2:
					_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, nil))
				default:
					w.Header().Set("Content-Type", "application/proto")
				}
			}), strings.Fields("node "+verb+" host-0")...)
			require.Equal(t, isInterrupted && verb != "remove --force", err == nil, "%s: %v", verb, err)
		}
	}
}

// interruptingController interrupts the first drain or removal. Each ListNodes returns a higher revision.
type interruptingController struct {
	cirrusv1connect.UnimplementedAdminServiceHandler
	revision       atomic.Int64
	startRevisions chan int64
}

func (c *interruptingController) ListNodes(context.Context, *cirrusv1.ListNodesRequest) (*cirrusv1.ListNodesResponse, error) {
	return &cirrusv1.ListNodesResponse{StoreRevision: c.revision.Add(1)}, nil
}

func (c *interruptingController) DrainNode(_ context.Context, request *cirrusv1.DrainNodeRequest) (*cirrusv1.DrainNodeResponse, error) {
	return &cirrusv1.DrainNodeResponse{}, c.recordCall(request.StartRevision)
}

func (c *interruptingController) RemoveNode(_ context.Context, request *cirrusv1.RemoveNodeRequest) (*cirrusv1.RemoveNodeResponse, error) {
	return &cirrusv1.RemoveNodeResponse{}, c.recordCall(request.StartRevision)
}

func (c *interruptingController) recordCall(startRevision int64) error {
	c.startRevisions <- startRevision
	if len(c.startRevisions) == 1 {
		return context.Canceled
	}
	return nil
}

func TestRepeatedNodeCommandKeepsItsStartRevision(t *testing.T) {
	for _, verb := range []string{"drain", "remove"} {
		controller := &interruptingController{startRevisions: make(chan int64, 2)}
		_, handler := cirrusv1connect.NewAdminServiceHandler(controller)
		_, err := runWithController(t, handler, "node", verb, "host-0")
		require.NoError(t, err)
		require.Len(t, controller.startRevisions, 2, verb)
		require.Equal(t, []int64{1, 1}, []int64{<-controller.startRevisions, <-controller.startRevisions}, verb)
	}
}

// newBatch takes texts that each consist of the name of the entry's host and its time in seconds.
func newBatch(texts ...string) *cirrusv1.GetLogsResponse {
	batch := &cirrusv1.GetLogsResponse{}
	for _, text := range texts {
		seconds, _ := strconv.ParseInt(text[1:], 10, 64)
		batch.Entries = append(batch.Entries, &cirrusv1.LogEntry{Host: text[:1], Time: &timestamppb.Timestamp{Seconds: seconds}, Text: text})
	}
	return batch
}

func TestResumedLogsCompleteAPartialTail(t *testing.T) {
	for name, test := range map[string]struct{ firstTail, expected string }{
		"older partial tail": {"a1", "a1 b4 b5 b6 b11 b12"},
		"newer partial tail": {"a9", "a9 b5 b6 b11 b12"},
		"newer full tail":    {"a7 a8 a9", "a7 a8 a9 b11 b12"},
	} {
		var callCount atomic.Int32
		handler := connect.NewServerStreamHandlerSimple(cirrusv1connect.CirrusServiceFollowLogsProcedure,
			func(_ context.Context, _ *cirrusv1.GetLogsRequest, stream *connect.ServerStream[cirrusv1.GetLogsResponse]) error {
				stream.ResponseHeader().Set("Date", "Thu, 01 Jan 1970 00:00:10 GMT")
				tail := newBatch(strings.Fields(test.firstTail)...)
				tail.UnreachableHosts = []string{"b"}
				assert.NoError(t, stream.Send(tail))
				if callCount.Add(1) == 1 {
					return context.Canceled
				}
				assert.NoError(t, stream.Send(newBatch("b2", "b3", "b4", "b5", "b6", "b11", "b12")))
				return connect.NewError(connect.CodeNotFound, nil)
			})
		output, err := runWithController(t, handler, "logs", "web", "--follow", "--tail", "3")
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err), err)
		assert.Equal(t, strings.Fields(test.expected), regexp.MustCompile(`[ab]\d+`).FindAllString(output, -1), name)
	}
}

func TestFollowedLogsResumeWithoutLossOrRepetition(t *testing.T) {
	for tail, expected := range map[string][]string{"2": {"a3", "b4", "a9", "b5", "c6", "a10", "a8"}, "0": {"a9", "b5", "c6", "a10", "a8"}} {
		var callCount atomic.Int32
		handler := connect.NewServerStreamHandlerSimple(cirrusv1connect.CirrusServiceFollowLogsProcedure,
			func(_ context.Context, request *cirrusv1.GetLogsRequest, stream *connect.ServerStream[cirrusv1.GetLogsResponse]) error {
				switch callCount.Add(1) {
				case 1:
					assert.NoError(t, stream.Send(newBatch("a3", "b4")))
					assert.NoError(t, stream.Send(newBatch("a9")))
					return context.Canceled
				case 2:
					panic(http.ErrAbortHandler)
				}
				assert.EqualValues(t, maxLogTailLength, request.Tail)
				assert.NoError(t, stream.Send(newBatch("c1", "b2", "b4", "b5", "c6")))
				assert.NoError(t, stream.Send(newBatch("a3", "a9", "a10", "a8")))
				return connect.NewError(connect.CodeNotFound, nil)
			})
		output, err := runWithController(t, handler, "logs", "web", "--follow", "--tail", tail)
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err), err)
		require.Equal(t, expected, regexp.MustCompile(`[abc]\d+`).FindAllString(output, -1))
	}
}
