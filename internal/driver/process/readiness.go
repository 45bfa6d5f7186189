//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
)

const (
	appPort            = 8080
	defaultBootTimeout = time.Minute
	acceptTimeout      = 10 * time.Second
	maxPollInterval    = 50 * time.Millisecond

	// An app is quiescent after idleSampleCount consecutive samples without a runnable thread.
	idleSampleCount    = 3
	idleSampleInterval = 2 * time.Millisecond
	quiescenceTimeout  = 3 * time.Second
)

var loopbackAddresses = []netip.AddrPort{
	netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), appPort),
	netip.AddrPortFrom(netip.IPv6Loopback(), appPort),
}

// warmUpApp waits for a booting app to be ready, and sends the warm-up requests.
func warmUpApp(ctx context.Context, box *sandbox.Sandbox, spec *driver.BuildSpec) error {
	timeout := cmp.Or(spec.BootTimeout, defaultBootTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errors.New("no response within the boot timeout"))
	defer cancel()

	var client appClient
	isListening := pollUntil(ctx, func() bool {
		ctx, cancel := context.WithTimeout(ctx, min(acceptTimeout, timeout/2))
		defer cancel()
		for _, address := range loopbackAddresses {
			if client = (appClient{box, address, spec.UsesH2C}); client.probeListener(ctx) {
				return true
			}
		}
		return false
	})
	if !isListening {
		return fmt.Errorf("the app did not listen on $PORT (%d) within %s", appPort, timeout)
	}
	if spec.ReadinessPath != "" {
		var lastError error
		if !pollUntil(ctx, func() bool {
			err := client.sendRequest(ctx, http.MethodGet, spec.ReadinessPath)
			if lastError == nil || ctx.Err() == nil {
				lastError = err
			}
			return err == nil || errors.Is(err, errOnlyGRPC)
		}) {
			return fmt.Errorf("the app was not ready within %s: %w", timeout, lastError)
		}
		if errors.Is(lastError, errOnlyGRPC) {
			return lastError
		}
	}
	if !hasConfiguredRequest(spec) {
		client.warmUpNodeServer(ctx)
		runJavaAgent(ctx, box)
	}
	for _, path := range spec.WarmupPaths {
		if err := client.sendRequest(ctx, http.MethodGet, path); err != nil {
			return fmt.Errorf("warm-up request: %w", err)
		}
	}
	return nil
}

func hasConfiguredRequest(spec *driver.BuildSpec) bool {
	return spec.ReadinessPath != "" || len(spec.WarmupPaths) > 0
}

// pollUntil reports whether condition became true before ctx ended.
func pollUntil(ctx context.Context, condition func() bool) bool {
	for interval := time.Millisecond; !condition(); interval = min(interval*5/4, maxPollInterval) {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(interval):
		}
	}
	return true
}

// waitUntilQuiescent lets the app finish starting workers, compiling and closing
// connections. Work that is in progress at the checkpoint is repeated at every wake.
func waitUntilQuiescent(box *sandbox.Sandbox) {
	deadline := time.Now().Add(quiescenceTimeout)
	for idleCount := 0; idleCount < idleSampleCount && time.Now().Before(deadline); {
		time.Sleep(idleSampleInterval)
		idleCount++
		for _, thread := range box.ListThreads() {
			if thread.IsRunnable {
				idleCount = 0
			}
		}
	}
}
