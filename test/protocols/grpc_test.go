package protocols

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"cirrus.example/cirrus/test/harness"
)

const retryPolicy = `{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 4, "initialBackoff": "0.01s",
	"maxBackoff": "0.01s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE", "INTERNAL"]}}]}`

// attemptCounter implements credentials.PerRPCCredentials, which gRPC consults once per attempt.
type attemptCounter struct{ atomic.Int64 }

func (c *attemptCounter) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	c.Add(1)
	return map[string]string{}, nil
}

func (*attemptCounter) RequireTransportSecurity() bool { return false }

func TestGRPCClientRetriesOnlyUndeliveredCalls(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	var attempts attemptCounter
	connect := func(service string) testpb.TestServiceClient {
		conn, err := grpc.NewClient("passthrough:///"+cluster.GetNode("router-0").Address, grpc.WithAuthority(service+".localhost"), grpc.WithNoProxy(),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(retryPolicy), grpc.WithPerRPCCredentials(&attempts))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return testpb.NewTestServiceClient(conn)
	}
	deploy := func(service string, flags ...string) testpb.TestServiceClient {
		cluster.Deploy(t, service, buildApp(t), append(flags, "--protocol", "h2c"), []string{"./app", "grpc"})
		return connect(service)
	}
	openStream := func(client testpb.TestServiceClient) testpb.TestService_FullDuplexCallClient {
		stream, err := client.FullDuplexCall(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&testpb.StreamingOutputCallRequest{}))
		_, err = stream.Recv()
		require.NoError(t, err)
		attempts.Store(0)
		return stream
	}
	requireStatus := func(err error, expectedCode codes.Code, expectedName string, expectedAttempts int) {
		t.Helper()
		require.EqualValues(t, expectedAttempts, attempts.Swap(0), "%v", err)
		require.Equal(t, expectedCode, status.Code(err), "%v", err)
		require.Regexp(t, expectedName+": [a-z]+ ", status.Convert(err).Message())
	}

	crashing := deploy("crashing")
	stream := openStream(crashing)
	_, err := crashing.EmptyCall(t.Context(), &testpb.Empty{})
	requireStatus(err, codes.Internal, "instance_failed", 1)
	_, err = stream.Recv()
	requireStatus(err, codes.Internal, "instance_failed", 0)

	_, err = connect("missing").UnaryCall(t.Context(), &testpb.SimpleRequest{})
	requireStatus(err, codes.Unimplemented, "service_not_found", 1)

	full := deploy("full", "--max-concurrency", "1")
	openStream(full)
	_, err = full.UnaryCall(t.Context(), &testpb.SimpleRequest{})
	requireStatus(err, codes.Unavailable, "concurrency_limit", 4)

	_, err = openStream(deploy("limited", "--deadline", "3s")).Recv()
	requireStatus(err, codes.DeadlineExceeded, "deadline_exceeded", 0)
}
