package snapshot_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func bootWaits(t *testing.T, scenario string) *sandbox {
	return bootApp(t, "/usr/bin/python3", "waits.py", scenario)
}

// pauseApp stops all threads of the app's root process with SIGSTOP, and continues them.
func (s *sandbox) pauseApp() *sandbox {
	s.tb.Helper()
	children, err := procfs.ListChildren(s.pid)
	require.NoError(s.tb, err)
	require.NoError(s.tb, unix.Kill(children[0], unix.SIGSTOP))
	require.Eventually(s.tb, func() bool {
		threadIDs, err := procfs.ListNumbers(children[0], "task")
		for _, threadID := range threadIDs {
			if stat, err := procfs.ReadStat(threadID); err != nil || stat.State != 'T' {
				return false
			}
		}
		return err == nil
	}, timeout, time.Millisecond)
	require.NoError(s.tb, unix.Kill(children[0], unix.SIGCONT))
	return s
}

func (s *sandbox) newSuspensionOptions() checkpoint.Options {
	s.tb.Helper()
	options := s.newCheckpointOptions()
	options.Suspension = &checkpoint.Suspension{CheckAbort: func() error { return nil }, Commit: func() error { return nil }}
	if s.source != nil {
		reader, err := s.source.OpenReader()
		require.NoError(s.tb, err)
		s.tb.Cleanup(func() { reader.Close() })
		options.Suspension.Parent = &checkpoint.Parent{Reader: reader, Descriptor: s.memory.Descriptor(), IsFirstGeneration: true}
	}
	return options
}

// sleepFor suspends the app, and restores it as if duration had passed.
func (s *sandbox) sleepFor(duration time.Duration) *sandbox {
	s.tb.Helper()
	s.getBody("/") // The main thread has left the restore program.
	saved := s.saveImageWith(s.newSuspensionOptions())
	saved.Realtime -= int64(duration)
	return restoreImage(s.tb, saved, plan.Mapped)
}

// abortSuspension runs all steps of a suspension but its commit.
func (s *sandbox) abortSuspension() *sandbox {
	s.tb.Helper()
	options := s.newSuspensionOptions()
	options.LeavesRunning = true
	require.NoError(s.tb, checkpoint.Save(s.ctx, options))
	return s
}

func TestWaitsContinueAsAfterAPause(t *testing.T) {
	t.Parallel()
	paused := bootWaits(t, "report_all_waits").pauseApp()
	expected := paused.getBody("/check")
	require.Contains(t, expected, "nanosleep: blocked")
	// The threads of paused wait in restart_syscall.
	for name, app := range map[string]*sandbox{"first stop": bootWaits(t, "report_all_waits"), "second stop": paused} {
		for range 2 {
			app = app.sleepFor(time.Hour)
			require.Equal(t, expected, app.getBody("/check"), name)
		}
	}
}

func TestWaitsKeepTheirDeadlinesOverRepeatedSleeps(t *testing.T) {
	t.Parallel()
	app := bootWaits(t, "report_timed_waits")
	blocked := bootWaits(t, "report_timed_waits").pauseApp().getBody("/check")
	require.Equal(t, 9, strings.Count(blocked, "blocked"), blocked)
	for _, duration := range []time.Duration{6 * time.Hour, 5 * time.Hour, 50 * time.Minute} {
		app = app.sleepFor(duration)
		require.Equal(t, blocked, app.getBody("/check"))
	}
	app.abortSuspension()
	require.Equal(t, blocked, app.getBody("/check"))
	require.Equal(t, strings.ReplaceAll(blocked, "blocked", "0"), app.sleepFor(10*time.Minute).getBody("/check"))
}

func TestSignalsAffectARestoredSleepAsAfterAPause(t *testing.T) {
	t.Parallel()
	expected := bootWaits(t, "report_signaled_sleeps").pauseApp().getBody("/check")
	require.Contains(t, expected, "SIGUSR1: EINTR\nremaining hours: 12")
	restored := bootWaits(t, "report_signaled_sleeps").sleepFor(5 * time.Hour)
	require.Equal(t, strings.Replace(expected, "hours: 12", "hours: 7", 1), restored.getBody("/check"))
}

func TestPollWithATimeoutContinuesAsAfterAPause(t *testing.T) {
	t.Parallel()
	expected := bootWaits(t, "report_poll").pauseApp().getBody("/check")
	var violation error
	if result := bootWaits(t, "report_poll").sleepFor(time.Hour).getBody("/check"); result != expected {
		require.Equal(t, "poll: EINTR", result)
		violation = errors.New(result)
	}
	knownbug.Expect(t, "a restore interrupts a poll of descriptors that has a timeout", violation)
}

func TestPeriodicTimersKeepUnreadExpirationsAsAfterAPause(t *testing.T) {
	t.Parallel()
	expected := bootWaits(t, "report_expirations").pauseApp().getBody("/check")
	require.Contains(t, expected, "timer 0: 3\ntimer 1: 3\ntimer 2: 3\ntimerfd: 3")
	require.Equal(t, expected, bootWaits(t, "report_expirations").abortSuspension().getBody("/check"))
	require.Equal(t, expected, bootWaits(t, "report_expirations").sleepFor(0).sleepFor(0).getBody("/check"))
}

// The simulated sleep is short, because the kernel has no deadline that precedes the machine's boot.
func TestPeriodicTimerFileCountsExpirationsBeforeAndDuringASleep(t *testing.T) {
	t.Parallel()
	expected := bootWaits(t, "report_lost_expirations").pauseApp().getBody("/check")
	require.Equal(t, "lost: 0", expected)
	require.Equal(t, expected, bootWaits(t, "report_lost_expirations").sleepFor(10*time.Second).getBody("/check"))
}

func TestCPUTimeOfChildrenContinuesAsAfterAPause(t *testing.T) {
	t.Parallel()
	paused, restored := bootWaits(t, "report_children_cpu_time"), bootWaits(t, "report_children_cpu_time")
	for range 2 {
		expected := paused.pauseApp().getBody("/check")
		require.NotContains(t, expected, "False")
		require.Contains(t, expected, "clock: True")
		restored = restored.sleepFor(time.Hour)
		require.Equal(t, expected, restored.getBody("/check"))
	}
}

func TestWait4ReportsCPUTimeAsAfterAPause(t *testing.T) {
	t.Parallel()
	require.Equal(t, "wait4: True", bootWaits(t, "report_usage_of_wait4").pauseApp().getBody("/check"))
	var violation error
	if result := bootWaits(t, "report_usage_of_wait4").sleepFor(time.Hour).getBody("/check"); result != "wait4: True" {
		require.Equal(t, "wait4: False", result)
		violation = errors.New(result)
	}
	knownbug.Expect(t, "wait4 omits the CPU time that a child used before the restore", violation)
}
