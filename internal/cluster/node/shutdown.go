package node

import (
	"context"
	"errors"
)

// ErrInterrupted is the cancellation cause of a node's context after SIGINT.
var ErrInterrupted = errors.New("interrupted")

// ShouldDrain reports whether a node whose context has ended waits for its open
// streams (SIGTERM) or cuts them (SIGINT).
func ShouldDrain(ctx context.Context) bool {
	return !errors.Is(context.Cause(ctx), ErrInterrupted)
}

// WithInterrupt returns a child of parent that also ends when nodeContext ends with ErrInterrupted.
func WithInterrupt(parent, nodeContext context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	context.AfterFunc(nodeContext, func() {
		if !ShouldDrain(nodeContext) {
			cancel()
		}
	})
	return ctx, cancel
}
