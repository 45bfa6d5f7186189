package artifacts

import (
	"context"
	"sync"
)

// verificationGroup is a singleflight group that keeps a success until its caller releases it. It never shares
// a failure, which may stem from another caller's context or precede an upload. The zero value is ready for use.
type verificationGroup struct {
	calls sync.Map // *verificationCall by key
}

type verificationCall struct {
	done chan struct{}
	// err is valid once done is closed.
	err error
}

// run calls verify, unless another call for key succeeds and is not yet released. release is nil if err is not.
func (g *verificationGroup) run(ctx context.Context, key string, verify func() error) (release func(), err error) {
	own := &verificationCall{done: make(chan struct{})}
	for {
		value, isShared := g.calls.LoadOrStore(key, own)
		if !isShared {
			break
		}
		shared := value.(*verificationCall)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-shared.done:
		}
		if shared.err == nil {
			return func() {}, nil
		}
	}
	defer close(own.done)
	own.err = verify()
	if own.err != nil {
		g.calls.Delete(key)
		return nil, own.err
	}
	return func() { g.calls.Delete(key) }, nil
}
