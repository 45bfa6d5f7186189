package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	"cirrus.example/cirrus/internal/model/artifact"
)

// blobIdleTimeout bounds the time in which a download receives neither data nor the interim
// response with which a controller reports progress of the downloads that are ahead of it.
const blobIdleTimeout = 20 * time.Second

var errDownloadStalled = fmt.Errorf("the download made no progress for %v", blobIdleTimeout)

// FetchBlob returns the uncompressed and verified content of one blob of an artifact.
func (c *Client) FetchBlob(ctx context.Context, project, digest string) (content []byte, err error) {
	err = c.callWithTimeout(ctx, blobTimeout, func(ctx context.Context, controller clusterv1connect.ClusterServiceClient) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		idleTimer := time.AfterFunc(blobIdleTimeout, func() { cancel(errDownloadStalled) })
		defer idleTimer.Stop()
		ctx = withProgressCallback(ctx, func() { idleTimer.Reset(blobIdleTimeout) })
		response, err := controller.GetBlob(ctx, connect.NewRequest(&clusterv1.GetBlobRequest{Project: project, Digest: digest}))
		if err == nil {
			content, err = artifact.DecodeBlob(digest, response.Msg.Data)
		} else if errors.Is(context.Cause(ctx), errDownloadStalled) {
			err = connect.NewError(connect.CodeDeadlineExceeded, errDownloadStalled)
		}
		return err
	})
	return content, err
}

func (c *Client) newBlobFetcher(project string) artifact.FetchFunc {
	return func(ctx context.Context, digest string) ([]byte, error) { return c.FetchBlob(ctx, project, digest) }
}

type progressCallbackKey struct{}

// withProgressCallback makes a call through progressClient run onProgress for each interim response and each read of the body.
func withProgressCallback(ctx context.Context, onProgress func()) context.Context {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		onProgress()
		return nil
	}})
	return context.WithValue(ctx, progressCallbackKey{}, onProgress)
}

type progressClient struct{ *http.Client }

func (c progressClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.Client.Do(request)
	if onProgress, found := request.Context().Value(progressCallbackKey{}).(func()); found && err == nil {
		response.Body = progressReader{response.Body, onProgress}
	}
	return response, err
}

type progressReader struct {
	io.ReadCloser
	onProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if count > 0 {
		r.onProgress()
	}
	return count, err
}
