//go:build linux

// Package compatibility deploys real frameworks and database clients with their
// usual commands, and requires that they behave as they would in a container.
package compatibility

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/test/harness"
)

const (
	buildDirectoryVariable = "CIRRUS_TEST_REAL_APPS"
	wakesPerHost           = 2

	postgres   = "--secret=DATABASE_URL=" + harness.PostgresURL
	redis      = "--secret=REDIS_URL=" + harness.RedisURL
	single     = "--env=DATABASE_CLIENT=single"
	subscriber = "--env=DATABASE_CLIENT=subscriber"
	warmProbe  = "--warmup=/probe"
	forceClone = "--start-mode=clone"
	warmQuery  = "--warmup=/query?seed=0"
)

// testCase is a service whose name starts with that of its app.
type testCase struct {
	name, expectedMode string
	flags              []string
}

var testCases = []testCase{
	{"express", "boot", nil},
	{"nextjs", "boot", nil},
	{"django", "boot", nil},
	{"fastapi", "boot", nil},
	{"java", "boot", nil},
	{"go", "boot", nil},
	{"bun", "boot", nil},
	{"rust", "boot", nil},
	{"php", "boot", nil},

	{"nextjs-rendered", "clone", []string{"--warmup=/?seed=0", forceClone}},
	{"fastapi-forced", "clone", []string{forceClone}},
	// The probe draws random values.
	{"express-warm", "boot", []string{warmProbe}},
	{"nextjs-warm", "boot", []string{warmProbe}},
	{"express-warm-forced", "clone", []string{warmProbe, forceClone}},
	{"django-warm-forced", "clone", []string{warmProbe, forceClone}},
	{"java-warm-forced", "clone", []string{warmProbe, forceClone}},
	{"go-warm-forced", "clone", []string{warmProbe, forceClone}},

	{"express-pool", "boot", []string{postgres}},
	{"express-client", "boot", []string{postgres, single}},
	{"express-subscriber", "boot", []string{postgres, subscriber}},
	{"express-redis-client", "boot", []string{redis, single}},
	{"express-redis-subscriber", "boot", []string{redis, subscriber}},
	{"fastapi-pool", "boot", []string{postgres}},
	{"java-pool", "boot", []string{postgres}},
	{"go-pool", "boot", []string{postgres}},
	{"php-persistent", "boot", []string{postgres}},
	{"django-lazy", "clone", []string{postgres, forceClone}},
	{"django-connected", "boot", []string{postgres, warmQuery}},
}

var apps = slices.Concat(realapps.MixApps, realapps.OtherApps)

func TestMain(m *testing.M) { harness.Main(m) }

func TestRealAppsBehaveAsInContainers(t *testing.T) {
	harness.SkipInShortTier(t)
	if !sandboxtest.IsChild(t) { // The builds need the network.
		directory := t.TempDir()
		var builds errgroup.Group
		for _, app := range apps {
			builds.Go(func() error {
				return app.Build(t.Context(), harness.GetRepositoryPath("."), filepath.Join(directory, app.Name))
			})
		}
		require.NoError(t, builds.Wait())
		t.Setenv(buildDirectoryVariable, directory)
	}
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	sandboxtest.AddRemoteMachine(t, func() {
		harness.StartPostgres(t)
		harness.StartRedis(t)
	})
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2})
	var services []*service
	for _, testCase := range testCases {
		appName, _, _ := strings.Cut(testCase.name, "-")
		app := apps[slices.IndexFunc(apps, func(app realapps.App) bool { return app.Name == appName })]
		services = append(services, &service{testCase: testCase, Service: realapps.Service{Name: testCase.name, App: app}, cluster: cluster})
	}
	runPhase := func(name string, run func(*service, *testing.T)) {
		t.Run(name, func(t *testing.T) {
			for _, service := range services {
				t.Run(service.Name, func(t *testing.T) {
					t.Parallel()
					defer func() { service.hasFailed = t.Failed() }()
					run(service, t)
				})
			}
		})
		services = slices.DeleteFunc(services, func(service *service) bool { return service.hasFailed })
	}

	runPhase("deploy", (*service).deploy)
	cluster.RunCommand(t, "node", "drain", "host-0")
	runPhase("wake on host-1", func(service *service, t *testing.T) { service.verifyWakes(t, "host-1") })
	cluster.RunCommand(t, "node", "drain", "--cancel", "host-0")
	cluster.RunCommand(t, "node", "drain", "host-1")
	runPhase("wake on host-0", func(service *service, t *testing.T) { service.verifyWakes(t, "host-0") })

	// host-1 stays drained, because a home that moves back to it stops its suspended instances.
	runPhase("resume", (*service).verifyResumes)
	publishEvents(t)
	runPhase("wake after a publication", (*service).verifyWakeAfterPublication)
	restartDatabases(t)
	runPhase("wake after a database restart", (*service).verifyWakeAfterRestart)
	runPhase("stop a suspended instance", (*service).verifySuspendedShutdown)
}

type service struct {
	testCase
	realapps.Service
	cluster   *harness.Cluster
	hasFailed bool

	randomValues    []string
	shutdownCount   int // at the last suspension
	keptConnections []string
}

func (s *service) deploy(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, s.CreateDirectory(t.Context(), filepath.Join(os.Getenv(buildDirectoryVariable), s.App.Name), directory))
	output := s.cluster.RunCommand(t, slices.Concat(
		[]string{"deploy", s.Name, directory, "--json", "--idle-timeout=500ms", "--suspend=never", "--secret=SECRET=" + s.GetSecret()}, s.flags, []string{"--"}, s.App.Command)...)
	assert.Regexp(t, `"start_?[mM]ode":\s*"`+s.expectedMode+`"`, output)
}

func (s *service) verifyWakes(t *testing.T, host string) {
	harness.WaitUntil(t, "the home is "+host, func() bool { return s.cluster.GetStatus(t, s.Name).GetHome() == host })
	var clockOffsets []float64
	for range wakesPerHost {
		s.cluster.WaitUntilAsleep(t, s.Name)
		shutdownCount := s.countShutdowns(t)
		for index, route := range s.App.Routes {
			seed := rand.Text()
			response := s.get(t, route+"?seed="+seed)
			require.NoError(t, s.Verify(route, seed, response.Body))
			require.Contains(t, response.Header.Get("Cirrus-Instance"), host)
			if index == 0 {
				require.Equal(t, "true", response.Header.Get("Cirrus-Wake"))
			}
		}
		clockOffsets = append(clockOffsets, s.verifyProbe(t))
		harness.WaitUntil(t, "the app's shutdown handler has run", func() bool { return s.countShutdowns(t) > shutdownCount })
	}
	if s.expectedMode == "clone" {
		// The wakes are at least the idle timeout apart.
		require.InDelta(t, slices.Min(clockOffsets), slices.Max(clockOffsets), 400, "the monotonic clock must count the time asleep")
	}
	require.NotRegexp(t, "WORKER TIMEOUT|Traceback|Exception|ECONNRESET", strings.Join(s.cluster.ReadAppLog(t, s.Name), "\n"))
}

// verifyProbe returns the app's wall clock minus its monotonic clock, in milliseconds.
func (s *service) verifyProbe(t *testing.T) float64 {
	start := time.Now()
	var values [2]string
	var wallMillis, monotonicMillis float64
	_, err := fmt.Sscan(s.get(t, "/probe").Body, &values[0], &values[1], &wallMillis, &monotonicMillis)
	require.NoError(t, err)
	require.WithinRange(t, time.UnixMilli(int64(wallMillis)), start.Truncate(time.Millisecond), time.Now())
	for _, value := range values {
		require.NotContains(t, s.randomValues, value)
		s.randomValues = append(s.randomValues, value)
	}
	return wallMillis - monotonicMillis
}

func (s *service) get(t *testing.T, path string) harness.Response {
	client := s.cluster.NewHTTPClient()
	client.Timeout = harness.WaitTimeout
	response, err := harness.Fetch(client, harness.FormatURL(s.Name, path))
	if err != nil || response.Status != http.StatusOK {
		t.Fatalf("GET %s: status %d, body %.200q, error %v, log %q", path, response.Status, response.Body, err, s.cluster.ReadAppLog(t, s.Name))
	}
	return response
}

func (s *service) countShutdowns(t *testing.T) int {
	return strings.Count(strings.Join(s.cluster.ReadAppLog(t, s.Name), "\n"), "shutdown complete")
}
