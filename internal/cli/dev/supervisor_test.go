package dev

import (
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPausedNodeReceivesItsStopSignal(t *testing.T) {
	// With a handler here, the child does not inherit the ignored SIGINT of a background job.
	ctx, cancel := signal.NotifyContext(t.Context(), syscall.SIGINT)
	defer cancel()
	err := RunProcess(ctx, "sleep", []string{"600"}, filepath.Join(t.TempDir(), "log"), func(pid int) {
		require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
		_, err := syscall.Wait4(pid, nil, syscall.WUNTRACED, nil)
		require.NoError(t, err)
		killTimer := time.AfterFunc(time.Minute, func() { _ = syscall.Kill(pid, syscall.SIGKILL) })
		t.Cleanup(func() { killTimer.Stop() })
		cancel()
	})
	require.EqualError(t, err, "signal: interrupt")
}
