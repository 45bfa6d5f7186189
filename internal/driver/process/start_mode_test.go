//go:build linux

package process

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

const databaseAddress = sandboxtest.RemoteAddress + ":5432"

// serveDatabase answers each line of its clients, and stores it as a key of queries.
func serveDatabase(t *testing.T, queries *sync.Map) {
	listener, err := net.Listen("tcp", databaseAddress)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				for lines := bufio.NewScanner(connection); lines.Scan(); {
					queries.Store(lines.Text(), true)
					if delay, err := time.ParseDuration(strings.TrimPrefix(lines.Text(), "wait ")); err == nil {
						time.Sleep(delay)
					}
					if lines.Text() != "ignore" {
						fmt.Fprintln(connection, "done")
					}
				}
			}()
		}
	}()
}

// startRemoteDatabase fails the test with message if the database has received forbiddenQuery by its end.
func startRemoteDatabase(t *testing.T, forbiddenQuery, message string) {
	var queries sync.Map
	sandboxtest.AddRemoteMachine(t, func() { serveDatabase(t, &queries) })
	t.Cleanup(func() {
		_, isReceived := queries.Load(forbiddenQuery)
		require.False(t, isReceived, message)
	})
}

func TestStartModeGivesCorrectAnswersOnEveryWake(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	startRemoteDatabase(t, "visit /", "a request that the user did not configure reached the database")
	directory := t.TempDir()
	output, err := exec.Command("env", "CGO_ENABLED=0", "go", "build", "-o", directory, "./testdata/loading").CombinedOutput()
	require.NoError(t, err, "%s", output)
	d := startDriver(t, Config{})

	// The subtests mostly sleep, so they run concurrently whatever the limit of t.Parallel.
	var subtests sync.WaitGroup
	defer subtests.Wait()
	startSubtest := func(name string, run func(*testing.T)) { subtests.Go(func() { t.Run(name, run) }) }

	environment := []string{"DATABASE_ADDRESS=" + databaseAddress}
	shortTimeout, warmup := driver.BuildSpec{BootTimeout: 4 * time.Second}, driver.BuildSpec{WarmupPaths: []string{"/query"}}
	readiness := driver.BuildSpec{ReadinessPath: "/boot-id"}
	for name, test := range map[string]struct {
		bootStep       string
		spec           driver.BuildSpec
		expectedHazard string
	}{
		"connection on first use":   {"none", driver.BuildSpec{}, ""},
		"connection at boot":        {"connect", driver.BuildSpec{}, ""},
		"connection in the warm-up": {"none", warmup, ""},
		"migration":                 {"migrate", driver.BuildSpec{}, ""},
		"migration at each boot":    {"migrate", driver.BuildSpec{StartMode: driver.StartBoot}, ""},
		"migration before a clone":  {"migrate", driver.BuildSpec{StartMode: driver.StartClone}, ""},
		"slow query":                {"slow query", readiness, ""},
		"computation":               {"compute", driver.BuildSpec{}, ""},
		"timer":                     {"sleep", readiness, ""},
		"timer and connection":      {"connect and sleep", readiness, ""},
		"timer and warm-up":         {"sleep", driver.BuildSpec{WarmupPaths: []string{"/boot-id"}, StartMode: driver.StartClone}, ""},
		"endless computation":       {"compute forever", shortTimeout, "still using the CPU or the disk at the boot timeout of 4s"},
		"unanswered query":          {"unanswered query", shortTimeout, "still waiting for a reply from " + databaseAddress},
	} {
		startSubtest(name, func(t *testing.T) {
			test.spec.ArtifactDirectory, test.spec.Command = directory, []string{"./loading", test.bootStep}
			test.spec.Environment, test.spec.StartMode = environment, cmp.Or(test.spec.StartMode, driver.StartAuto)
			spec := buildSnapshot(t, d, test.spec)
			isCloned := test.spec.StartMode == driver.StartClone
			require.Equal(t, isCloned, spec.Snapshot.GetStartDecision().Mode == driver.StartClone)
			requireHazard(t, spec, test.expectedHazard)
			var bootIDs [2]string
			for index := range bootIDs {
				woken := restoreSnapshot(t, d, spec)
				require.Equal(t, "done\n", callApp(t, woken, "/query", ""))
				bootIDs[index] = callApp(t, woken, "/boot-id", "")
				woken.Stop(0)
			}
			require.Equal(t, isCloned, bootIDs[0] == bootIDs[1])
		})
	}
	for bootStep, expectedHazard := range map[string]string{
		"compute forever": "the app was still using the CPU or the disk",
		"connect":         "the app has an open connection to " + databaseAddress,
	} {
		startSubtest("requested clone names the hazard: "+bootStep, func(t *testing.T) {
			spec := buildSnapshot(t, d, driver.BuildSpec{
				ArtifactDirectory: directory, Command: []string{"./loading", bootStep}, Environment: environment,
				StartMode: driver.StartClone, WarmupPaths: []string{"/boot-id"},
			})
			require.Equal(t, driver.StartDecision{Mode: driver.StartClone, Reason: "start_mode is clone, although " + expectedHazard}, spec.Snapshot.GetStartDecision())
		})
	}
	startSubtest("wakes do not wait for a long poll", func(t *testing.T) {
		spec := buildSnapshot(t, d, driver.BuildSpec{
			ArtifactDirectory: directory, Command: []string{"./loading", "long poll"}, Environment: environment, StartMode: driver.StartAuto,
		})
		plan, err := readBootPlan(spec.SnapshotPath, spec.EncryptionKey)
		require.NoError(t, err)
		require.Zero(t, plan.QuiescenceTimeout)
	})
	startSubtest("an unrecognized long poll ends the build before the boot timeout", func(t *testing.T) {
		spec := buildSnapshot(t, d, driver.BuildSpec{
			ArtifactDirectory: directory, Command: []string{"./loading", "unanswered query"}, Environment: environment,
			BootTimeout: 24 * time.Second, StartMode: driver.StartAuto,
		})
		requireHazard(t, spec, "as in a long poll")
		require.Equal(t, "done\n", callApp(t, restoreSnapshot(t, d, spec), "/query", ""))
	})
}

func TestAppWhoseStateCannotBeSavedBoots(t *testing.T) {
	d := startDriver(t, Config{})
	for script, expectedReason := range map[string]string{"mkdir queue; exec 9< queue; rmdir queue": `"/app/queue"`, "truncate -s 1T sparse": "written during boot exceed"} {
		spec := buildSnapshot(t, d, driver.BuildSpec{
			Command: []string{"sh", "-c", script + "; exec ./probe"}, AfterRestorePath: "/hook", StartMode: driver.StartAuto,
			OfferInstance: func(driver.Suspender, driver.RestoreSpec) {
				t.Error("the build offers an instance that cannot be saved")
			},
		})
		requireHazard(t, spec, expectedReason)
		require.False(t, spec.Snapshot.GetStartDecision().FailsAfterSleep, "a later instance may have released that state")
		booted := restoreSnapshot(t, d, spec)
		require.Equal(t, "1", callApp(t, booted, "/hook-count", ""))
		require.False(t, booted.IsCrashing())
		_, _ = fetchBody(booted, "/exit", "3")
		require.ErrorContains(t, waitForExit(t, booted), "status 3")
	}
}

func TestBuildSuspendsAnInstanceAfterItsWarmUpAndHook(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	startRemoteDatabase(t, "", "the database received an empty query")
	d := startDriver(t, Config{})
	const server = `; console.log("booted"); const requests = [];
		http.createServer((request, response) => response.end(String((requests.push(request.method + " " + request.url), requests)))).listen(8080)`
	const connect = `net.connect(...process.env.DATABASE_ADDRESS.split(":").reverse()).on("error", () => {})`
	for prologue, expectedBootCount := range map[string]int{"": 1, connect: 2} {
		var suspended driver.Suspended
		var output outputTail
		spec := buildSnapshot(t, d, driver.BuildSpec{
			Command: []string{"node", "-e", prologue + server}, Environment: []string{"DATABASE_ADDRESS=" + databaseAddress},
			StartMode: driver.StartAuto, WarmupPaths: []string{"/warm"}, AfterRestorePath: "/hook", Log: output.writeChunk,
			OfferInstance: func(app driver.Suspender, spec driver.RestoreSpec) {
				app.Reassign(spec)
				var err error
				suspended, err = suspendOnceIdle(t, app, false)
				require.NoError(t, err)
			},
		})
		require.NotNil(t, suspended)
		resumed, err := suspended.Resume(t.Context(), spec)
		require.NoError(t, err)
		require.Equal(t, "GET /warm,POST /hook,GET /?argument=", callApp(t, resumed, "/", ""))
		require.Equal(t, "POST /hook,GET /?argument=", callApp(t, restoreSnapshot(t, d, spec), "/", ""))
		require.Equal(t, expectedBootCount, strings.Count(output.String(), "booted"))
	}
}

func TestSlowSaveOfABuildIsAborted(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	d.maxPauseDuration = time.Nanosecond
	requireHazard(t, buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartAuto}), "the checkpoint took longer than 1ns")
}

func TestBuildWarnsOfAFailedTrialRequest(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	for handler, expectedWarning := range map[string]string{
		"response.end()":                "",
		"response.writeHead(404).end()": "",
		"response.writeHead(500).end()": "a trial instance answered GET / with status 500",
		"response.writeHead(503).end()": "a trial instance answered GET / with status 503",
		"process.exit(1)":               "a trial instance exited during GET /",
	} {
		for _, mode := range []driver.StartMode{driver.StartAuto, driver.StartClone} {
			t.Run(handler+" "+string(mode), func(t *testing.T) {
				t.Parallel()
				var warning string
				buildSnapshot(t, d, driver.BuildSpec{
					Command:   []string{"node", "-e", "http.createServer((_, response) => " + handler + ").listen(8080)"},
					StartMode: mode, OnWarning: func(message string) { warning = message },
				})
				require.Equal(t, expectedWarning != "", warning != "", warning)
				require.Contains(t, warning, expectedWarning)
			})
		}
	}
}

func TestBootedInstancesAreConfinedLikeClonesAndReuseSlots(t *testing.T) {
	const script = `grep -E '^(Cap|NoNewPrivs|Seccomp:|Uid)' /proc/2/status; ls -l /proc/2/fd | grep -cE 'time:|/proc/'; ls /proc/1/fd; true`
	d := startDriver(t, Config{})
	expected := callApp(t, restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartClone})), "/shell", script)
	spec := buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartBoot})
	const cycleCount = 30
	namespaces := map[string]bool{}
	for range cycleCount {
		booted := restoreSnapshot(t, d, spec)
		require.Equal(t, expected, callApp(t, booted, "/shell", script))
		namespaces[callApp(t, booted, "/shell", "readlink /proc/self/ns/net")] = true
		booted.Stop(0)
		require.NoError(t, waitForExit(t, booted))
	}
	require.Less(t, len(namespaces), cycleCount)
}

func TestFailedBootIsAFailedRestore(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"sh", "-c", "exec ./probe"}, StartMode: driver.StartBoot})
	spec.ArtifactDirectory = t.TempDir()
	_, err := d.Restore(t.Context(), spec)
	require.ErrorIs(t, err, driver.ErrRestoreFailed)
	require.ErrorContains(t, err, "status 127 before it was ready")
}

func TestDamagedBootPlanIsRefused(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartBoot})
	contents, err := os.ReadFile(spec.SnapshotPath)
	require.NoError(t, err)
	for index := range contents {
		contents[index] ^= 1
		for _, damaged := range [][]byte{contents, contents[:index]} {
			require.NoError(t, os.WriteFile(spec.SnapshotPath, damaged, 0o600))
			_, err = d.OpenSnapshot(spec.SnapshotPath, spec.EncryptionKey)
			require.ErrorIs(t, err, driver.ErrCorruptSnapshot)
			_, err = d.Restore(t.Context(), spec)
			require.ErrorIs(t, err, driver.ErrCorruptSnapshot)
		}
		contents[index] ^= 1
	}
}
