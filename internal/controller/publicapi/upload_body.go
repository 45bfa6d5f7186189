package publicapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"cirrus.example/cirrus/internal/controller/rpcerror"
)

// uploadBody is a request body that fails when no byte arrives for timeout, or after ctx has ended.
type uploadBody struct {
	io.ReadCloser
	ctx        context.Context
	controller *http.ResponseController
	timeout    time.Duration
}

func (b uploadBody) Read(buffer []byte) (int, error) {
	if err := context.Cause(b.ctx); err != nil {
		return 0, err
	}
	if err := b.controller.SetReadDeadline(time.Now().Add(b.timeout)); err != nil {
		return 0, err
	}
	count, err := b.ReadCloser.Read(buffer)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		// Clients retry this code, so a deploy that was suspended continues.
		err = rpcerror.NewUnavailable("the upload sent no data for %v", b.timeout)
	case errors.Is(err, io.EOF):
		_ = b.controller.SetReadDeadline(time.Time{})
	}
	return count, err
}
