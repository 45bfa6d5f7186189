//go:build linux

package apps

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	testpb "google.golang.org/grpc/interop/grpc_testing"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

const (
	pageSize, pageCount = 1000, 100
	concurrency         = 8
)

func TestExamplesStayCorrectUnderLoadOnAnotherHost(t *testing.T) {
	t.Parallel()
	for _, example := range []struct {
		name, directory, buildScript string
		arguments                    []string
		verifyFeature                func(*testing.T, *harness.Cluster)
	}{
		{"Next.js", "nextjs", installCommand + "; npm run build", nil, verifyRenderedPage},
		{"Express", "express", installCommand, nil, verifyWebSocket},
		{"Express through npm", "express", installCommand, []string{"--", "npm", "start"}, verifyWebSocket},
		{"Flask", "flask", "", nil, nil},
		{"FastAPI", "fastapi", "", nil, nil},
		{"Java", "java", "javac Server.java", nil, nil},
		{"Go", "go-http", "cp " + harness.BuildProgram(t, "examples/go-http") + " server", nil, nil},
	} {
		t.Run(example.name, func(t *testing.T) {
			t.Parallel()
			directory := buildApp(t, "examples/"+example.directory, example.buildScript)
			cluster, verifyPlacement := deployAndDrainBuilder(t, append([]string{directory}, example.arguments...)...)
			verifyCatalogUnderLoad(t, cluster.NewHTTPClient())
			if example.verifyFeature != nil {
				example.verifyFeature(t, cluster)
			}
			verifyPlacement()

			// With the default mode, the first request resumes the instance of the deploy.
			cluster = harness.StartCluster(t, smallestCluster)
			cluster.RunCommand(t, append([]string{"deploy", service, directory}, example.arguments...)...)
			suspension := cluster.GetStatus(t, service).GetSuspension()
			require.True(t, suspension.GetIsSuspended(), suspension.GetReason())
			verifyCatalogUnderLoad(t, cluster.NewHTTPClient())
		})
	}
}

// verifyCatalogUnderLoad reads the whole catalog several times, and until the app
// has collected garbage several times.
func verifyCatalogUnderLoad(t *testing.T, client *http.Client) {
	const minPassCount, minCollectionCount = 6, 3
	var requestIDs sync.Map
	var gcCounts []int
	harness.WaitUntil(t, "the app has collected garbage", func() bool {
		var group errgroup.Group
		var passGCCounts [pageCount]int
		group.SetLimit(concurrency)
		for page := range pageCount {
			group.Go(func() (err error) {
				passGCCounts[page], err = verifyPage(client, page, &requestIDs)
				return err
			})
		}
		require.NoError(t, group.Wait())
		gcCounts = append(gcCounts, passGCCounts[0])
		return len(gcCounts) >= minPassCount && passGCCounts[0] >= gcCounts[0]+minCollectionCount
	})
}

func verifyPage(client *http.Client, page int, requestIDs *sync.Map) (gcCount int, err error) {
	response, err := harness.Fetch(client, harness.FormatURL(service, "/items?page="+strconv.Itoa(page)))
	if err != nil {
		return 0, err
	}
	var body struct {
		RequestID string `json:"request_id"`
		GCCount   int    `json:"gc_count"`
		Items     []struct {
			ID     int
			Digest string
		}
	}
	if json.Unmarshal([]byte(response.Body), &body) != nil || len(body.Items) != pageSize {
		return 0, fmt.Errorf("page %d: status %d, body %.200q", page, response.Status, response.Body)
	}
	if _, isRepeated := requestIDs.LoadOrStore(body.RequestID, true); isRepeated {
		return 0, fmt.Errorf("page %d repeats request_id %q", page, body.RequestID)
	}
	for index, item := range body.Items {
		if id := page*pageSize + index; item.ID != id || item.Digest != fmt.Sprintf("%x", sha256.Sum256([]byte(strconv.Itoa(id)))) {
			return 0, fmt.Errorf("page %d has %v at index %d", page, item, index)
		}
	}
	return body.GCCount, nil
}

func verifyRenderedPage(t *testing.T, cluster *harness.Cluster) {
	require.Contains(t, cluster.Get(t, service, "/").Body, "<h1>Rendered on the server")
}

func verifyWebSocket(t *testing.T, cluster *harness.Cluster) {
	socket, err := harness.OpenWebSocket(t.Context(), cluster.NewHTTPClient(), service, "echo")
	require.NoError(t, err)
	for range 200 {
		require.NoError(t, socket.ExchangeMessage(t.Context()))
	}
	require.NoError(t, socket.CloseNow())
}

func TestGRPCExampleStaysCorrectUnderLoadOnAnotherHost(t *testing.T) {
	t.Parallel()
	// The messages exceed the memory limit in total, so the app must collect garbage.
	const callCount, messageSize = 2400, 256 << 10
	cluster, verifyPlacement := deployAndDrainBuilder(t, buildApp(t, "examples/go-grpc", "cp "+harness.BuildProgram(t, "examples/go-grpc")+" server"))
	connection, err := grpc.NewClient(cluster.ListNodes(pki.RoleRouter)[0].Address,
		grpc.WithAuthority(service+".localhost"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	client := testpb.NewBenchmarkServiceClient(connection)

	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range callCount {
		group.Go(func() error {
			body := bytes.Repeat(fmt.Appendf(nil, "%08d", index), messageSize/8)
			response, err := client.UnaryCall(t.Context(), &testpb.SimpleRequest{Payload: &testpb.Payload{Body: body}})
			if err == nil && !bytes.Equal(body, response.GetPayload().GetBody()) {
				return fmt.Errorf("call %d returned another payload", index)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	stream, err := client.StreamingCall(t.Context())
	require.NoError(t, err)
	for index := range 200 {
		require.NoError(t, stream.Send(&testpb.SimpleRequest{Payload: &testpb.Payload{Body: []byte(strconv.Itoa(index))}}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(index), string(response.GetPayload().GetBody()))
	}
	require.NoError(t, stream.CloseSend())
	_, err = stream.Recv()
	require.ErrorIs(t, err, io.EOF)
	verifyPlacement()
}
