//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	defaultPort        = 8080
	defaultBootTimeout = time.Minute
	acceptTimeout      = 10 * time.Second
	maxPollInterval    = 50 * time.Millisecond
	// defaultProbePath is requested in trials if the user has configured no request.
	defaultProbePath = "/"
)

var loopbackAddresses = []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()}

var errBootTimeout = errors.New("no response within the boot timeout")

func (p *bootPlan) applyBootTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, p.BootTimeout, errBootTimeout)
}

// waitUntilReady waits until a booting app accepts a connection and its readiness path succeeds. It sets app.address.
func (p *bootPlan) waitUntilReady(ctx context.Context, app *instance) error {
	var isAccepted bool
	gate := listenerGate{app: app}
	isListening := pollUntil(ctx, func() (isListening bool) {
		if !gate.allowsProbe() {
			return false
		}
		for _, address := range loopbackAddresses {
			app.address = netip.AddrPortFrom(address, uint16(app.getPort()))
			if isListening, isAccepted = app.probeUntilAccepted(ctx, min(acceptTimeout, p.BootTimeout/2)); isListening {
				return true
			}
		}
		return false
	})
	if !isListening {
		return fmt.Errorf("the app did not listen on $PORT (%d) within %s", app.getPort(), p.BootTimeout)
	}
	if !isAccepted {
		if err := p.waitUntilAccepting(ctx, app); err != nil {
			return err
		}
	}
	if p.ReadinessPath == "" {
		return nil
	}
	err := app.newClient().repeatRequest(ctx, p.ReadinessPath, func(err error) bool { return err != nil && !errors.Is(err, errOnlyGRPC) })
	if err != nil && !errors.Is(err, errOnlyGRPC) {
		return fmt.Errorf("the app was not ready within %s: %w", p.BootTimeout, err)
	}
	return err
}

// probeUntilAccepted is appClient.probeListener, but also returns once a process of the app holds the
// connection. Some servers, such as Hypercorn, keep one open for seconds after an end-of-file without a request.
func (i *instance) probeUntilAccepted(ctx context.Context, timeout time.Duration) (isListening, isAccepted bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	return i.newClient().probeListener(ctx, func(int) {
		watcher.Go(func() {
			for ticks := time.Tick(maxPollInterval); ; {
				select {
				case <-ctx.Done():
					return
				case <-ticks:
				}
				if counts, err := i.CountConnections(); err == nil && counts.QueuedCount == 0 && counts.AcceptedCount > 0 {
					cancel() // waitUntilAccepting follows, because only a close sets isAccepted.
				}
			}
		})
	})
}

// waitUntilAccepting waits until the app has a listener whose accept queue is empty. The
// supervisor of workers that crash closes its listener some time before it exits, or respawns them forever.
func (p *bootPlan) waitUntilAccepting(ctx context.Context, app *instance) error {
	isAccepting := pollUntil(ctx, func() bool {
		counts, err := app.CountConnections()
		return err == nil && counts.ListenerCount > 0 && counts.QueuedCount == 0
	})
	if !isAccepting {
		return fmt.Errorf("the app opened $PORT (%d), but was not accepting connections after %s", app.getPort(), p.BootTimeout)
	}
	return nil
}

// repeatRequest sends GET path while shouldRepeat is true of its result, until ctx ends.
// It returns the last result that the end of ctx did not cause, if there is one.
func (c appClient) repeatRequest(ctx context.Context, path string, shouldRepeat func(error) bool) (lastError error) {
	pollUntil(ctx, func() bool {
		err := c.sendRequest(ctx, http.MethodGet, path)
		if err == nil || lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		return !shouldRepeat(err)
	})
	return lastError
}

func hasConfiguredRequest(spec *driver.BuildSpec) bool {
	return spec.ReadinessPath != "" || len(spec.WarmupPaths) > 0
}

// pollUntil reports whether condition became true before ctx ended.
func pollUntil(ctx context.Context, condition func() bool) bool {
	for startTime := time.Now(); !condition(); {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(computePollInterval(startTime)):
		}
	}
	return true
}

// computePollInterval grows with the wait, so that polling adds at most 1/32 to its duration.
func computePollInterval(startTime time.Time) time.Duration {
	return min(max(time.Since(startTime)/32, time.Millisecond), maxPollInterval)
}
