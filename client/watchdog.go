package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/model/apiheader"
)

const (
	probeInterval = 3 * time.Second
	// probeTimeout must not exceed connectTimeout, or a probe of a dead machine would end with another error.
	probeTimeout = connectTimeout
)

// sendWithWatchdog sends request, and fails it if its controller stops answering.
// No fixed timeout fits, because a deploy may take minutes. TCP keep-alive does
// not notice a paused process, nor a dead machine while data is unacknowledged.
func (t *failoverTransport) sendWithWatchdog(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(probeInterval):
			}
			if err := t.probeController(ctx, request.URL.Scheme+"://"+request.URL.Host); err != nil {
				cancel(err)
			}
		}
	}()
	response, err := t.base.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = watchedBody{response.Body, cancel}
	return response, nil
}

// probeController fails on silence, and if the controller states that it processes no calls.
// A controller that refuses new connections may still be finishing its calls.
func (t *failoverTransport) probeController(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, fmt.Errorf("controller %s has not answered for %s", url, probeTimeout))
	defer cancel()
	probe, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return err
	}
	if response, err := t.base.RoundTrip(probe); err == nil {
		if response.Header.Get(apiheader.Delivery) == apiheader.DeliveryNone {
			err = fmt.Errorf("controller %s has stopped processing calls", url)
		}
		return errors.Join(err, response.Body.Close())
	}
	return context.Cause(ctx)
}

type watchedBody struct {
	io.ReadCloser
	stopWatchdog context.CancelCauseFunc
}

func (b watchedBody) Close() error {
	defer b.stopWatchdog(nil)
	return b.ReadCloser.Close()
}
