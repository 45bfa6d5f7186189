package client

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// slowTransport answers each request with body, at one byte per interval.
type slowTransport struct {
	body     []byte
	interval time.Duration
}

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		defer func() { writer.CloseWithError(request.Context().Err()) }()
		for index := range s.body {
			select {
			case <-request.Context().Done():
				return
			case <-time.After(s.interval):
				_, _ = writer.Write(s.body[index : index+1])
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: reader}, nil
}

func TestDownloadContinuesWhileItMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := []byte("content")
		body, err := proto.Marshal(&clusterv1.GetBlobResponse{Data: artifact.EncodeBlob(content)})
		require.NoError(t, err)
		downloadBlob := func(duration time.Duration) error {
			transport := slowTransport{body, duration / time.Duration(len(body))}
			client := &Client{httpClient: &http.Client{Transport: transport}, list: controllerlist.Open(t.TempDir(), []string{"controller:7401"})}
			_, err := client.newBlobFetcher("default")(t.Context(), artifact.ComputeDigest(content))
			return err
		}
		require.NoError(t, downloadBlob(blobTimeout/2))
		knownbug.Expect(t, "a blob's timeout ignores its progress", downloadBlob(2*blobTimeout))
	})
}
