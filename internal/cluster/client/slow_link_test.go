package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/model/artifact"
)

// slowTransport answers each request with interimCount interim responses and body, at one response or byte per interval.
type slowTransport struct {
	interimCount int
	body         []byte
	interval     time.Duration
}

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for range s.interimCount {
		time.Sleep(s.interval)
		if trace := httptrace.ContextClientTrace(request.Context()); trace != nil {
			_ = trace.Got1xxResponse(http.StatusProcessing, nil)
		}
	}
	reader := io.NopCloser(slowReader{request.Context(), iotest.OneByteReader(bytes.NewReader(s.body)), s.interval})
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: reader}, nil
}

type slowReader struct {
	ctx      context.Context
	source   io.Reader
	interval time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.interval)
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}

func TestDownloadContinuesWhileItMakesProgress(t *testing.T) {
	// The first use of the shared codec creates its channels, which must not belong to a bubble.
	content := []byte("content")
	_, err := artifact.DecodeBlob(artifact.ComputeDigest(content), artifact.EncodeBlob(content))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		body, err := proto.Marshal(&clusterv1.GetBlobResponse{Data: artifact.EncodeBlob(content)})
		require.NoError(t, err)
		downloadBlob := func(interimCount int, interval time.Duration) error {
			transport := slowTransport{interimCount, body, interval}
			client := &Client{httpClient: &http.Client{Transport: transport}, list: controllerlist.Open(t.TempDir(), []string{"controller:7401"})}
			_, err := client.newBlobFetcher("default")(t.Context(), artifact.ComputeDigest(content))
			return err
		}
		require.NoError(t, downloadBlob(0, blobIdleTimeout/2))
		require.NoError(t, downloadBlob(5, blobIdleTimeout/2))
		require.ErrorIs(t, downloadBlob(0, 2*blobIdleTimeout), errDownloadStalled)
	})
}
