// Package health probes, in the background, the storage that a node depends on. A
// probe of a frozen disk never returns, so readers get the last result without waiting.
package health

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
)

const (
	tickInterval = time.Second
	// timeoutTickCount is the timeout of a probe. It is counted in ticks, of which a
	// paused process gets only one, so that a pause does not look like a slow disk.
	timeoutTickCount = 10
)

// Probe tests one resource.
type Probe struct {
	// Name is the subject of error messages.
	Name     string
	Interval time.Duration
	Run      func(context.Context) error
}

// Monitor holds the last result of a probe. It is safe for concurrent use.
type Monitor struct {
	probe Probe
	// result is nil until hasResult is closed.
	result    atomic.Pointer[error]
	hasResult chan struct{}
}

// StartMonitor repeats probe until ctx ends. It returns once there is a first result.
func StartMonitor(ctx context.Context, probe Probe) *Monitor {
	m := &Monitor{probe: probe, hasResult: make(chan struct{})}
	go func() {
		for ctx.Err() == nil {
			m.runProbe(ctx)
			select {
			case <-ctx.Done():
			case <-time.After(probe.Interval):
			}
		}
	}()
	select {
	case <-m.hasResult:
	case <-ctx.Done():
	}
	return m
}

// GetError returns nil if the last probe succeeded within its timeout.
func (m *Monitor) GetError() error {
	if result := m.result.Load(); result != nil {
		return *result
	}
	return nil
}

// runProbe waits for the probe even after its timeout, so a frozen disk blocks only one thread.
func (m *Monitor) runProbe(ctx context.Context) {
	probeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- m.probe.Run(probeContext) }()
	for range timeoutTickCount {
		select {
		case err := <-done:
			if ctx.Err() == nil {
				m.setResult(err)
			}
			return
		case <-time.After(tickInterval):
		}
	}
	m.setResult(errTimeout)
	cancel()
	<-done //nolint:errcheck // a result after the timeout does not count
}

var errTimeout = errors.New("no response within " + (timeoutTickCount * tickInterval).String())

func (m *Monitor) setResult(err error) {
	if err != nil {
		err = fmt.Errorf("%s is unusable: %w", m.probe.Name, err)
	}
	switch wasHealthy := m.GetError() == nil; {
	case wasHealthy && err != nil:
		slog.Error("a health check failed", "error", err)
	case !wasHealthy && err == nil:
		slog.Info(m.probe.Name + " is usable again")
	}
	if m.result.Swap(&err) == nil {
		close(m.hasResult)
	}
}

// FormatProblem returns err as one short line of valid UTF-8 for a node's status, or "" for nil.
func FormatProblem(err error) string {
	if err == nil {
		return ""
	}
	words := strings.FieldsFunc(strings.ToValidUTF8(err.Error(), "?"), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
	return fmt.Sprintf("%.250s", strings.Join(words, " "))
}
