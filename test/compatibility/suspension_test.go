//go:build linux

package compatibility

import (
	"crypto/rand"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func runClient(t *testing.T, name string, arguments ...string) string {
	output, err := harness.CaptureOutput(exec.Command(name, arguments...))
	require.NoError(t, err)
	return strings.TrimSpace(output)
}

func publishEvents(t *testing.T) {
	runClient(t, "psql", harness.PostgresURL, "-c", "NOTIFY events, 'during the sleep'")
	require.Equal(t, "1", runClient(t, "redis-cli", "-u", harness.RedisURL, "PUBLISH", "events", "during the sleep"), "the number of subscribers")
}

// restartDatabases makes PostgreSQL restart as after a crash, and Redis close all its connections.
func restartDatabases(t *testing.T) {
	arguments := []string{harness.PostgresURL, "-Atc", "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"}
	pid, err := strconv.Atoi(runClient(t, "psql", arguments...))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGQUIT))
	harness.WaitUntil(t, "PostgreSQL has restarted", func() bool {
		output, err := exec.Command("psql", arguments...).Output()
		return err == nil && !slices.Contains([]string{"", strconv.Itoa(pid)}, strings.TrimSpace(string(output)))
	})
	for _, clientType := range []string{"normal", "pubsub"} {
		runClient(t, "redis-cli", "-u", harness.RedisURL, "CLIENT", "KILL", "TYPE", clientType)
	}
}

// wakeAndSuspend verifies each route, and waits until the instance is suspended.
func (s *service) wakeAndSuspend(t *testing.T) {
	defer func() {
		if t.Failed() {
			t.Logf("suspension %v, log %q", s.cluster.GetStatus(t, s.Name).GetSuspension(), s.cluster.ReadAppLog(t, s.Name))
		}
	}()
	for _, route := range s.App.Routes {
		seed := rand.Text()
		require.NoError(t, s.Verify(route, seed, s.get(t, route+"?seed="+seed).Body))
	}
	s.verifyProbe(t)
	harness.WaitUntil(t, "the instance is suspended", func() bool {
		suspension := s.cluster.GetStatus(t, s.Name).GetSuspension()
		require.NotContains(t, suspension.GetReason(), "could not be")
		s.keptConnections = suspension.GetConnections()
		return suspension.GetIsSuspended()
	})
	s.shutdownCount = s.countShutdowns(t)
}

func (s *service) verifyResumes(t *testing.T) {
	s.cluster.WaitUntilAsleep(t, s.Name) // The shutdown of the previous phase's last instance must not count.
	mode := "auto"                       // An app that boots must pass the deploy's trial of a long sleep.
	if s.expectedMode == "clone" {
		mode = "always"
	}
	s.cluster.RunCommand(t, "update", s.Name, "--suspend="+mode)
	shutdownCount := s.countShutdowns(t)
	for range 3 {
		s.wakeAndSuspend(t)
		if slices.Contains(s.flags, single) || slices.Contains(s.flags, subscriber) {
			require.NotEmpty(t, s.keptConnections)
		}
	}
	require.Equal(t, shutdownCount, s.shutdownCount, "log %q", s.cluster.ReadAppLog(t, s.Name))
	require.NotRegexp(t, "WORKER TIMEOUT|Traceback|Exception|ECONNRESET|could not be resumed", strings.Join(s.cluster.ReadAppLog(t, s.Name), "\n"))
}

func (s *service) verifyWakeAfterEvent(t *testing.T, isAffected bool) {
	harness.WaitUntil(t, "only an instance whose peer had an event is stopped", func() bool {
		return s.cluster.GetStatus(t, s.Name).GetSuspension().GetIsSuspended() != isAffected
	})
	s.wakeAndSuspend(t)
}

func (s *service) verifyWakeAfterPublication(t *testing.T) {
	s.verifyWakeAfterEvent(t, slices.Contains(s.flags, subscriber))
}

func (s *service) verifyWakeAfterRestart(t *testing.T) {
	s.verifyWakeAfterEvent(t, len(s.keptConnections) > 0)
}

func (s *service) verifySuspendedShutdown(t *testing.T) {
	s.cluster.RunCommand(t, "update", s.Name, "--suspend=never")
	harness.WaitUntil(t, "the app's shutdown handler has run", func() bool { return s.countShutdowns(t) > s.shutdownCount })
}
