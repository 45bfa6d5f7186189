package node

import (
	"context"
	"errors"
)

// ErrInterrupted is the cancellation cause of a node's context after SIGINT.
var ErrInterrupted = errors.New("interrupted")

// ShouldDrain reports whether a node whose context has ended waits for its open
// streams (SIGTERM) or releases its resources and exits at once (SIGINT).
func ShouldDrain(ctx context.Context) bool {
	return !errors.Is(context.Cause(ctx), ErrInterrupted)
}
