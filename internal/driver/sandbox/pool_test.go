//go:build linux

package sandbox

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func buildConfig(t *testing.T) Config {
	directory := t.TempDir()
	config := Config{
		RootDirectory:   filepath.Join(directory, "root"),
		IdentityPath:    filepath.Join(directory, "supervisor"),
		IsPrivileged:    IsPrivileged(),
		DescriptorLimit: 1024,
		SurplusTimeout:  20 * time.Millisecond,
		CanGrowReserve:  func() bool { return true },
		Logger:          slog.Default(),
	}
	require.NoError(t, BuildRoot(&config, nil))
	return config
}

func startPool(t *testing.T) *Pool {
	pool, err := NewPool(buildConfig(t))
	require.NoError(t, err)
	t.Cleanup(func() {
		if !t.Failed() { // Close would wait for the sandboxes that a failed test holds
			pool.Close()
		}
	})
	return pool
}

func acquireSandbox(t *testing.T, pool *Pool) *Sandbox {
	sandbox, err := pool.Create(t.Context(), Spec{})
	require.NoError(t, err)
	return sandbox
}

func waitForIdleCount(t *testing.T, pool *Pool, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return pool.CountIdle() == expected }, time.Minute, time.Millisecond)
}

func TestPoolGrowsWithDemandAndShrinksToReserve(t *testing.T) {
	pool := startPool(t)
	pool.SetReserve(3)
	waitForIdleCount(t, pool, 3)
	var acquired []*Sandbox
	for range 20 {
		acquired = append(acquired, acquireSandbox(t, pool))
	}
	for _, sandbox := range acquired {
		sandbox.kill()
		pool.recycleSlot(sandbox)
	}
	waitForIdleCount(t, pool, 3)
	pool.SetReserve(0)
	pool.slots.Wait()
	require.Zero(t, pool.CountIdle())
}

func TestProcessThatReusesTheSlotParentsPIDIsNotAwaited(t *testing.T) {
	sandbox := acquireSandbox(t, startPool(t))
	defer sandbox.Discard()
	slotParent, err := sandbox.slot.openSlotParent()
	require.NoError(t, err)
	require.NoError(t, unix.Close(int(slotParent)))

	reused := &slot{slotParentPID: 1, slotParentStartTime: sandbox.slot.slotParentStartTime}
	_, err = reused.openSlotParent()
	require.ErrorIs(t, err, os.ErrProcessDone)
}

func TestSurplusOfSteadyTrafficIsKept(t *testing.T) {
	config := buildConfig(t)
	config.SurplusTimeout = time.Hour
	pool, err := NewPool(config)
	require.NoError(t, err)
	defer pool.Close()
	waitForIdleCount(t, pool, 1) // the slot of the feature probe
	pool.SetReserve(3)
	sandbox := acquireSandbox(t, pool)
	waitForIdleCount(t, pool, 3)
	pool.mutex.Lock()
	for index := range pool.idle {
		pool.idle[index].since = time.Now().Add(-2 * config.SurplusTimeout)
	}
	pool.mutex.Unlock()

	sandbox.kill()
	pool.recycleSlot(sandbox)
	pool.destroyOldestSurplus()
	require.Equal(t, 4, pool.CountIdle(), "the next wake would have to create a slot again")
}

func TestReserveYieldsToDescriptorPressure(t *testing.T) {
	config := buildConfig(t)
	config.SurplusTimeout = time.Hour
	pool, err := NewPool(config)
	require.NoError(t, err)
	defer pool.Close()
	pool.scarceDescriptor = 0
	sandbox := acquireSandbox(t, pool)
	defer sandbox.Discard()
	pool.SetReserve(5)
	require.Eventually(t, func() bool { return pool.CountIdle() >= 5 }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		socket, err := sandbox.openSocket(unix.AF_INET)
		return err == nil && unix.Close(socket) == nil && pool.CountIdle() == 0
	}, time.Minute, time.Millisecond)
}

func TestReserveDoesNotGrowNearDescriptorLimit(t *testing.T) {
	config := buildConfig(t)
	config.DescriptorLimit = 150
	pool, err := NewPool(config)
	require.NoError(t, err)
	defer pool.Close()
	pool.SetReserve(100)
	require.Eventually(t, func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return pool.refillerCount == 0
	}, time.Minute, time.Millisecond)
	require.Greater(t, pool.CountIdle(), 1)
	const descriptorsPerSandbox = 4
	require.Less(t, descriptorsPerSandbox*pool.CountIdle(), config.DescriptorLimit)
}

func TestCancelledAcquireLosesNoSandbox(t *testing.T) {
	pool := startPool(t)
	for index := range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index)*20*time.Microsecond)
		if sandbox, err := pool.Create(ctx, Spec{}); err == nil {
			sandbox.Discard()
		} else {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		cancel()
	}
	pool.slots.Wait()
}

func TestSlotWithOpenSocketIsNotReused(t *testing.T) {
	pool := startPool(t)
	sandbox := acquireSandbox(t, pool)
	socket, err := sandbox.openSocket(unix.AF_INET)
	require.NoError(t, err)
	sandbox.kill()
	sandbox.close()
	require.False(t, sandbox.slot.waitUntilDrained(t.Context()))
	require.NoError(t, unix.Close(socket))
	require.True(t, sandbox.slot.waitUntilDrained(t.Context()))
	pool.destroySlot(sandbox.slot)
}

func TestAcquireSkipsSandboxKilledWhileIdle(t *testing.T) {
	pool := startPool(t)
	killed, err := pool.takeSandbox(t.Context())
	require.NoError(t, err)
	initPID, err := readProcField(killed.slot.formatProcPath(fmt.Sprintf("task/%d/children", killed.slot.slotParentPID)), "")
	require.NoError(t, err)
	require.NoError(t, unix.Kill(initPID, unix.SIGKILL))
	require.ErrorContains(t, killed.Wait(), "SIGKILL")
	pool.mutex.Lock()
	pool.putSandboxLocked(killed)
	pool.mutex.Unlock()
	sandbox := acquireSandbox(t, pool)
	require.NotSame(t, killed, sandbox)
	sandbox.Discard()
}

func TestMissingKernelFeatureIsNamedWithRemedy(t *testing.T) {
	const limitVariable = "CIRRUS_TEST_NAMESPACE_LIMIT"
	expectedRemedies := map[string]string{
		"max_user_namespaces": "user.max_user_namespaces",
		"max_pid_namespaces":  "CONFIG_PID_NS",
		"max_net_namespaces":  "user.max_net_namespaces",
		"max_time_namespaces": "user.max_time_namespaces",
	}
	if sandboxtest.IsChild(t) {
		// The limit belongs to the user namespace that the parent test created.
		limit := os.Getenv(limitVariable)
		require.NoError(t, os.WriteFile("/proc/sys/user/"+limit, []byte("0"), 0))
		_, err := NewPool(buildConfig(t))
		require.ErrorContains(t, err, expectedRemedies[limit])
		return
	}
	for limit := range expectedRemedies {
		command := sandboxtest.NewChildCommand(t)
		command.Env = append(command.Env, limitVariable+"="+limit)
		command.SysProcAttr = &syscall.SysProcAttr{}
		sandboxtest.AddUserNamespace(command.SysProcAttr)
		sandboxtest.RunChild(t, command)
	}
}
