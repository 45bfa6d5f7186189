//go:build linux

package process

import (
	"bufio"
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

	const connectionReason = "the app has an open connection to " + databaseAddress
	shortTimeout, forcedBoot := driver.BuildSpec{BootTimeout: 4 * time.Second}, driver.BuildSpec{StartMode: driver.StartBoot}
	environment := []string{"DATABASE_ADDRESS=" + databaseAddress}
	warmup := driver.BuildSpec{WarmupPaths: []string{"/query"}}
	for name, test := range map[string]struct {
		bootStep       string
		spec           driver.BuildSpec
		expectedMode   driver.StartMode
		expectedReason string
	}{
		"connection on first use":   {"none", driver.BuildSpec{}, driver.StartClone, "can be cloned"},
		"connection at boot":        {"connect", driver.BuildSpec{}, driver.StartBoot, connectionReason},
		"connection in the warm-up": {"none", warmup, driver.StartBoot, connectionReason},
		"migration":                 {"migrate", driver.BuildSpec{}, driver.StartClone, "can be cloned"},
		"migration at each boot":    {"migrate", forcedBoot, driver.StartBoot, "start_mode is boot"},
		"slow query":                {"slow query", driver.BuildSpec{}, driver.StartBoot, connectionReason},
		"computation":               {"compute", driver.BuildSpec{}, driver.StartClone, "can be cloned"},
		"timer":                     {"sleep", driver.BuildSpec{}, driver.StartClone, "can be cloned"},
		"timer and connection":      {"connect and sleep", driver.BuildSpec{}, driver.StartBoot, connectionReason},
		"timer and warm-up":         {"sleep", warmup, driver.StartBoot, connectionReason},
		"endless computation":       {"compute forever", shortTimeout, driver.StartBoot, "still using the CPU or the disk at the boot timeout of 4s"},
		"unanswered query":          {"unanswered query", shortTimeout, driver.StartBoot, "still waiting for a reply from " + databaseAddress},
	} {
		startSubtest(name, func(t *testing.T) {
			test.spec.ArtifactDirectory, test.spec.Command = directory, []string{"./loading", test.bootStep}
			test.spec.Environment = environment
			spec := buildSnapshot(t, d, test.spec)
			decision := spec.Snapshot.GetStartDecision()
			require.Equal(t, test.expectedMode, decision.Mode, decision.Reason)
			require.Contains(t, decision.Reason, test.expectedReason)
			var bootIDs [2]string
			for index := range bootIDs {
				woken := restoreSnapshot(t, d, spec)
				require.Equal(t, "done\n", callApp(t, woken, "/query", ""))
				bootIDs[index] = callApp(t, woken, "/boot-id", "")
				woken.Stop(0)
			}
			require.Equal(t, test.expectedMode == driver.StartClone, bootIDs[0] == bootIDs[1])
		})
	}
	startSubtest("requested clone names the hazard", func(t *testing.T) {
		spec := buildSnapshot(t, d, driver.BuildSpec{
			ArtifactDirectory: directory, Command: []string{"./loading", "compute forever"}, StartMode: driver.StartClone, WarmupPaths: []string{"/boot-id"},
		})
		require.Equal(t, driver.StartDecision{Mode: driver.StartClone, Reason: "start_mode is clone, although the app was still using the CPU or the disk"}, spec.Snapshot.GetStartDecision())
	})
	startSubtest("wakes do not wait for a long poll", func(t *testing.T) {
		spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"./loading", "long poll"}, Environment: environment})
		plan, err := readBootPlan(spec.SnapshotPath, spec.EncryptionKey)
		require.NoError(t, err)
		require.Zero(t, plan.QuiescenceTimeout)
		require.Empty(t, plan.LoadingPath)
	})
	startSubtest("an unrecognized long poll ends the build before the boot timeout", func(t *testing.T) {
		spec := buildSnapshot(t, d, driver.BuildSpec{
			ArtifactDirectory: directory, Command: []string{"./loading", "unanswered query"}, Environment: environment, BootTimeout: 24 * time.Second,
		})
		requireBootReason(t, spec, "as in a long poll")
		require.Equal(t, "done\n", callApp(t, restoreSnapshot(t, d, spec), "/query", ""))
	})
	startSubtest("wakes wait for long work that no probe shows", func(t *testing.T) {
		spec := buildSnapshot(t, d, driver.BuildSpec{
			ArtifactDirectory: directory, Command: []string{"./loading", "compute"}, Environment: []string{environment[0], "HAS_ONE_ROUTE=1"}, StartMode: driver.StartBoot,
		})
		require.Equal(t, "done\n", callApp(t, restoreSnapshot(t, d, spec), "/query", ""))
	})
	startSubtest("traffic of the boot does not cancel the probe", func(t *testing.T) {
		spec := buildSnapshot(t, d, driver.BuildSpec{
			ArtifactDirectory: directory, Command: []string{"./loading", "query beside traffic"}, Environment: []string{environment[0], "UNAVAILABLE_DELAY=100ms"},
		})
		require.Equal(t, "done\n", callApp(t, restoreSnapshot(t, d, spec), "/query", ""))
	})
	startSubtest("endless 503", func(t *testing.T) {
		spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"./loading", "sleep forever"}, BootTimeout: shortTimeout.BootTimeout})
		require.Equal(t, driver.StartBoot, spec.Snapshot.GetStartDecision().Mode)
		require.Equal(t, "the app was still answering with status 503 at the boot timeout of 4s", spec.Snapshot.GetStartDecision().Reason)
	})
}

func TestStateThatCannotBeSavedSelectsBoot(t *testing.T) {
	d := startDriver(t, Config{})
	for script, expectedReason := range map[string]string{"mkfifo queue": `"queue"`, "truncate -s 1T sparse": "written during boot exceed"} {
		spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"sh", "-c", script + "; exec ./probe"}, AfterRestorePath: "/hook"})
		require.Equal(t, driver.StartBoot, spec.Snapshot.GetStartDecision().Mode)
		require.Contains(t, spec.Snapshot.GetStartDecision().Reason, expectedReason)
		booted := restoreSnapshot(t, d, spec)
		require.Equal(t, "1", callApp(t, booted, "/hook-count", ""))
		require.False(t, booted.IsCrashing())
		_, _ = fetchBody(booted, "/exit", "3")
		require.ErrorContains(t, waitForExit(t, booted), "status 3")
	}
}

func TestAppThatBootsWithoutAConnectionNeedsItsHookAtEachWake(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	startRemoteDatabase(t, "", "the database received an empty query")
	d := startDriver(t, Config{})
	const drawValue, connect = "Math.random()", `net.connect(...process.env.DATABASE_ADDRESS.split(":").reverse())`
	for name, test := range map[string]struct {
		script, hookPath, storedReason string
		expected                       bool
	}{
		"random value":  {drawValue, "/hook", "", true},
		"stored reason": {drawValue, "/hook", "stored reason", true},
		"no hook":       {drawValue, "", "", false},
		"connection":    {connect, "/hook", "", false},
	} {
		isOffered := false
		spec := driver.BuildSpec{
			Command:     []string{"node", "-e", test.script + `.on?.("error", () => {}); http.createServer((_, response) => response.end()).listen(8080)`},
			Environment: []string{"DATABASE_ADDRESS=" + databaseAddress}, AfterRestorePath: test.hookPath, BootReason: test.storedReason,
			OfferInstance: func(driver.Suspender, driver.RestoreSpec) { isOffered = true },
		}
		if test.storedReason != "" {
			spec.StartMode = driver.StartBoot
		}
		decision := buildSnapshot(t, d, spec).Snapshot.GetStartDecision()
		require.Equal(t, driver.StartBoot, decision.Mode, name)
		require.Equal(t, test.expected, decision.NeedsHookAtEachWake, name)
		require.False(t, test.expected && isOffered, "%s: the deploy leaves a suspended instance", name)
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
