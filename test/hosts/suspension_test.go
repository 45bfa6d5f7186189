package hosts

import (
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/test/harness"
)

// lockingService is the service "web", which counts its requests and holds the lock of a LockServer.
type lockingService struct {
	*testing.T
	cluster *harness.Cluster
	server  *sandboxtest.LockServer
}

// startLockingService returns nil in the process that is outside the private network.
func startLockingService(t *testing.T, options harness.Options) *lockingService {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return nil
	}
	s := &lockingService{T: t, server: sandboxtest.StartLockServer(t), cluster: harness.StartCluster(t, options)}
	directory := filepath.Dir(harness.BuildProgram(t, "internal/driver/process/testdata/stateful"))
	s.cluster.Deploy(t, "web", directory, []string{"--idle-timeout=10ms", "--env=SERVER_ADDRESS=" + sandboxtest.LockServerAddress}, []string{"./stateful", s.cluster.GetMarker("web")})
	return s
}

func (s *lockingService) requireCount(expectedCount int) {
	s.Helper()
	response := s.cluster.Get(s, "web", "/count")
	if response.Status != http.StatusOK || response.Body != strconv.Itoa(expectedCount) {
		s.Fatalf("status %d, body %q, expected count %d; log %q", response.Status, response.Body, expectedCount, s.cluster.ReadAppLog(s, "web"))
	}
}

func (s *lockingService) waitUntilSuspended() {
	s.Helper()
	harness.WaitUntil(s, "web is suspended", func() bool {
		suspension := s.cluster.GetStatus(s, "web").GetSuspension()
		require.NotContains(s, suspension.GetReason(), "could not be")
		return suspension.GetIsSuspended()
	})
	require.Empty(s, s.listProcesses())
}

func (s *lockingService) listProcesses() []int {
	return harness.FindProcesses("./stateful\x00" + s.cluster.GetMarker("web") + "\x00")
}

// requireGracefulStop suspends a new instance after requestCount requests, and calls cause.
func (s *lockingService) requireGracefulStop(requestCount int, cause func()) {
	s.Helper()
	for count := range requestCount {
		s.requireCount(count + 1)
	}
	s.waitUntilSuspended()
	cause()
	harness.WaitUntil(s, "the app has handled SIGTERM", func() bool {
		return slices.Contains(s.cluster.ReadAppLog(s, "web"), "flushed "+strconv.Itoa(requestCount))
	})
}

func (s *lockingService) waitUntilNothingRemains() {
	s.Helper()
	harness.WaitUntil(s, "no connection and no image remains", func() bool {
		for _, host := range s.cluster.ListNodes(pki.RoleHost) {
			if images, _ := filepath.Glob(host.DataDir + "/*/layers/suspended-*"); len(images) > 0 {
				return false
			}
		}
		return !s.server.GetState().IsLocked
	})
}

func TestRequestsRaceWithSuspension(t *testing.T) {
	s := startLockingService(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	if s == nil {
		return
	}
	require.True(t, s.cluster.GetStatus(t, "web").GetSuspension().GetIsSuspended(), "the deploy's instance is suspended")
	connectionCount := s.server.GetState().ConnectionCount
	const requestCount = 60
	for count := range requestCount {
		s.requireCount(count + 1)
		time.Sleep(time.Duration(8+2*count) * time.Millisecond)
	}
	s.waitUntilSuspended()
	require.Regexp(t, `Suspended +yes.*\nKept connection +`+sandboxtest.LockServerAddress, s.cluster.RunCommand(t, "status", "web"))
	s.requireCount(requestCount + 1)
	require.Equal(t, connectionCount, s.server.GetState().ConnectionCount)

	s.cluster.RunCommand(t, "update", "web", "--idle-timeout=5m")
	require.Equal(t, http.StatusOK, s.cluster.Get(t, "web", "/count").Status)
	require.NotEmpty(t, s.listProcesses(), "listProcesses must find a running instance")
}

func TestSuspendedInstanceStopsGracefully(t *testing.T) {
	s := startLockingService(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2})
	if s == nil {
		return
	}
	s.requireGracefulStop(1, func() { s.server.SendJob(1) })
	require.Equal(t, []string{"job 1"}, s.server.GetState().AcknowledgedJobs)
	s.requireGracefulStop(2, s.server.CloseConnection)
	s.requireGracefulStop(3, func() { s.cluster.RunCommand(t, "update", "web", "--secret=TOKEN=rotated") })
	s.requireGracefulStop(4, func() { s.cluster.RunCommand(t, "update", "web", "--max-concurrency=5") })
	s.requireGracefulStop(5, func() { s.cluster.RunCommand(t, "node", "drain", findHome(t, s.cluster, "web").Name) })
	s.requireGracefulStop(6, func() { s.cluster.RunCommand(t, "update", "web", "--suspend=never") })
	s.requireCount(1)
	s.waitUntilNothingRemains()
	require.Contains(t, s.cluster.GetStatus(t, "web").GetSuspension().GetReason(), "suspend is never")
	_, err := s.cluster.TryCommand("update", "web", "--suspend=sometimes")
	require.ErrorContains(t, err, `suspend "sometimes"`)

	s.cluster.RunCommand(t, "update", "web", "--suspend=auto")
	s.requireCount(1)
	s.waitUntilSuspended()
	s.cluster.RunCommand(t, "delete", "web")
	s.waitUntilNothingRemains()
}

func TestDrainOfTheOnlyHostStopsItsSuspendedInstance(t *testing.T) {
	s := startLockingService(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	if s == nil {
		return
	}
	s.requireGracefulStop(1, func() { s.cluster.RunCommand(t, "node", "drain", "host-0") })
	s.waitUntilNothingRemains()
}

func TestLockOfASuspendedInstanceBlocksNoFailover(t *testing.T) {
	s := startLockingService(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 3, Arguments: []string{"--restart=false"}})
	if s == nil {
		return
	}
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		s.requireCount(1)
		s.waitUntilSuspended()
		home := findHome(t, s.cluster, "web")
		s.cluster.SignalNode(home.Name, signal)
		harness.WaitUntil(t, "the home has changed", func() bool { return hasExited(home) && s.cluster.GetStatus(t, "web").Home != home.Name })
	}
	s.requireCount(1)
}

func TestLockOfAPausedHomeBlocksNoFailover(t *testing.T) {
	s := startLockingService(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 3})
	if s == nil {
		return
	}
	s.requireCount(1)
	s.waitUntilSuspended()
	home := findHome(t, s.cluster, "web")
	s.cluster.SignalNode(home.Name, syscall.SIGSTOP)
	defer s.cluster.SignalNode(home.Name, syscall.SIGCONT)
	harness.WaitUntil(t, "the lock is released", func() bool { return !s.server.GetState().IsLocked })
	s.requireCount(1)
}
