package imagesource

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

const stallTimeout = time.Minute

var errStalled = fmt.Errorf("the registry has sent nothing for %v", stallTimeout)

// stallGuard bounds each wait for a response or its next bytes. The time between reads does not count.
type stallGuard struct{ base http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (g stallGuard) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	response, err := g.base.RoundTrip(request.WithContext(ctx))
	if err != nil {
		defer cancel(nil)
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	response.Body = &guardedBody{response.Body, ctx, cancel, timer}
	return response, nil
}

type guardedBody struct {
	io.ReadCloser
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
}

func (b *guardedBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(stallTimeout)
	defer b.timer.Stop()
	count, err := b.ReadCloser.Read(buffer)
	if err != nil {
		err = cmp.Or(context.Cause(b.ctx), err)
	}
	return count, err
}

func (b *guardedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
