package fault

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

// defect is a statement to insert at the start of one function of the product.
type defect struct {
	packagePath string
	// signature is the start of the function's declaration.
	signature string
	statement string
}

// buildWithDefects compiles cirrus from an overlay, so the checkout stays unchanged.
func buildWithDefects(t *testing.T, defects []defect) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, defect := range defects {
		pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(defect.signature) + `.*\{$`)
		paths, _ := filepath.Glob(harness.GetRepositoryPath(defect.packagePath + "/*.go"))
		matchCount := 0
		for _, path := range paths {
			source, err := os.ReadFile(cmp.Or(replacements[path], path))
			require.NoError(t, err)
			if pattern.Match(source) {
				matchCount++
				replacements[path] = filepath.Join(directory, strings.ReplaceAll(defect.packagePath, "/", "-")+"-"+filepath.Base(path))
				require.NoError(t, os.WriteFile(replacements[path], pattern.ReplaceAll(source, []byte("$0\n"+defect.statement)), 0o600))
			}
		}
		require.Equal(t, 1, matchCount, "declarations in %s that start with %q; update the defect if the function has changed", defect.packagePath, defect.signature)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "cirrus")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	command := exec.Command("go", "build", "-ldflags=-w", "-overlay", overlayPath, "-o", executable, harness.GetRepositoryPath("cmd/cirrus"))
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	_, err = harness.CaptureOutput(command)
	require.NoError(t, err)
	return executable
}

func killBusiestHome(_ *testing.T, cluster *testbed.Cluster) {
	slowRequests := newPoissonTraffic(workload.KindRequest, "busy", 30)
	slowRequests.AppDelayMillis = workload.Distribution{Median: 3000, Max: 3000}
	stop := cluster.StartTraffic(cluster.Routers, slowRequests)
	time.Sleep(loadPeriod)
	repairFaults(cluster, cluster.Kill(cluster.FindHome("busy-0")))
	stop()
}

func TestCheckerCatchesDefect(t *testing.T) {
	t.Parallel()
	for name, mutation := range map[string]struct {
		defects       []defect
		runScenario   func(*testing.T, *testbed.Cluster)
		expectedRules []promise.Rule
	}{
		"replay": {
			[]defect{{"internal/router/dispatch", "func (h *streamHandler) OnReset(", "h.isSent = false"}},
			killBusiestHome, []promise.Rule{promise.Replay},
		},
		"silent-truncation": {
			[]defect{{"internal/router/http1server", "func (c *connection) OnAborted(", "if c.framing == framingChunked { c.OnResponseEnd(nil); return }"}},
			killBusiestHome, []promise.Rule{promise.WrongResponse},
		},
		"leak-and-double-resume": {
			[]defect{
				{"internal/host/forwarder", "func (e *exchange) OnReset(", "if code == failure.HostLost { e.lease = nil }"},
				{"internal/driver/process", "func (s *suspendedInstance) takeKey(", "return s.key, true"},
				{"internal/driver/process", "func (f *imageFile) release(", "return"},
				{"internal/host/suspension", "func (a *app) resumeImage(", `if image := a.suspended; a.ServiceKey[max(0, len(a.ServiceKey)-9):] == "session-0" && spec.OnCreated != nil {
					defer func(spec driver.RestoreSpec) { if twin, err := image.Resume(a.manager.ctx, spec); err == nil { twin.Stop(time.Second) } }(a.spec) }`},
			},
			func(_ *testing.T, cluster *testbed.Cluster) { repairFaults(cluster, cluster.Kill(cluster.Routers[0])) },
			[]promise.Rule{promise.UnreleasedInstance, promise.UnreleasedLease, promise.UnreleasedResource, promise.RepeatedResume},
		},
		"over-admission-and-discarded-image": {
			[]defect{
				{"internal/host/core/gate", "func (g *Gate) Acquire(", "service.grant.Slots++; defer func() { service.grant.Slots-- }()"},
				{"internal/host/suspension", "func (a *app) resumeForStop(", "a.finishResume(driver.ErrCorruptSnapshot); return"},
			},
			func(*testing.T, *testbed.Cluster) { time.Sleep(loadPeriod) },
			[]promise.Rule{promise.OverAdmission, promise.LostJob, promise.LostShutdown},
		},
		"early-acknowledgement": {
			[]defect{{"internal/controller/deploy", "func (d *Deployer) PushRecord(", "return nil"}, {"internal/controller/deploy", "func (d *Deployer) prepareSnapshot(", "if revision > 1 { return nil, nil }"}},
			func(_ *testing.T, cluster *testbed.Cluster) {
				partition := cluster.Partition([]*testbed.Machine{cluster.FindHome("busy-0")}, cluster.Controllers)
				cluster.RunBurst(testbed.NewBurst("deploy", workload.KindDeploy, workload.Group{Name: "busy", Count: 1}, 1))
				time.Sleep(loadPeriod)
				repairFaults(cluster, partition)
			},
			[]promise.Rule{promise.StaleRevision},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, testbed.Options{
				BuildExecutable: func() string { return buildWithDefects(t, mutation.defects) },
				IsLong:          slices.Contains(mutation.expectedRules, promise.UnreleasedLease), // Finish then waits twice for ReleaseTimeout.
			})
			mutation.runScenario(t, cluster)
			violationCounts := cluster.Finish().ViolationCounts
			for _, rule := range mutation.expectedRules {
				require.Contains(t, violationCounts, rule)
			}
		})
	}
}

// The routers report no request on a fenced host, so its slot is released while the app still uses it.
func TestCheckerCatchesOverAdmissionInFailover(t *testing.T) {
	t.Parallel()
	options := newCapOneOptions(t)
	options.BuildExecutable = func() string {
		return buildWithDefects(t, []defect{{"internal/router/dispatch", "func (g *Group) CountRequests(", "return nil, nil"}})
	}
	cluster := startCluster(t, options)
	failHomeOfCapOne(t, cluster, (*testbed.Cluster).Pause, "fenced")
	require.Contains(t, cluster.Finish().ViolationCounts, promise.OverAdmission)
}
