//go:build linux

package process

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// copyTestApp returns a copy of testdata/name in which buildScript has run.
func copyTestApp(t *testing.T, name, buildScript string) string {
	command := exec.Command("sh", "-ec", buildScript)
	command.Dir = t.TempDir()
	require.NoError(t, os.CopyFS(command.Dir, os.DirFS("testdata/"+name)))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return command.Dir
}

// requireHazard requires that the build names expectedHazard, or no hazard if that is empty.
func requireHazard(t *testing.T, spec driver.RestoreSpec, expectedHazard string) {
	t.Helper()
	reason := spec.Snapshot.GetStartDecision().Reason
	require.Equal(t, expectedHazard != "", strings.ContainsAny(reason, ",;"), reason)
	require.Contains(t, reason, expectedHazard)
}

func TestTimeAsleep(t *testing.T) {
	d := startDriver(t, Config{})
	directory := copyTestApp(t, "sleep", `javac Server.java; CGO_ENABLED=0 go build -o server goserver/main.go
		[ ! -d "$CIRRUS_TOOLS/gunicorn" ] || cp -r "$CIRRUS_TOOLS"/gunicorn/lib/python3.11/site-packages/gunicorn .`)
	buildApp := func(t *testing.T, command string, mode driver.StartMode) driver.RestoreSpec {
		return buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: strings.Fields(command), StartMode: mode})
	}
	for _, command := range []string{
		"./server", "java Server", "java Server safepoints", "node server.js", "node server.js cluster", "python3 app.py",
		"python3 -m gunicorn --workers 2 app:create_application()", "sh -c ./server;exit",
	} {
		t.Run("expires timers before the first request: "+command, func(t *testing.T) {
			t.Parallel()
			spec := buildApp(t, command, driver.StartClone)
			requireHazard(t, spec, "")
			requireBody := func(expected string) {
				clone := restoreSnapshot(t, d, spec)
				defer clone.Stop(0)
				require.Equal(t, expected, callApp(t, clone, "/", ""))
			}
			requireBody("valid")
			spec.Snapshot.(*snapshot).metadata.Realtime -= int64(6 * time.Hour)
			for range 10 {
				requireBody("expired")
			}
		})
	}
	for command, expectedReason := range map[string]string{
		"java Server replay":    "missed ticks",
		"node server.js replay": "missed ticks",
		"python3 app.py replay": "missed ticks",
		"node server.js exit":   "process 2 exits when the app wakes",
	} {
		t.Run("prevents suspension: "+command, func(t *testing.T) {
			t.Parallel()
			spec := buildApp(t, command, driver.StartAuto)
			requireHazard(t, spec, expectedReason)
			require.True(t, spec.Snapshot.GetStartDecision().FailsAfterSleep)
		})
	}
}

func TestKernelStateIsRestoredOrPreventsASave(t *testing.T) {
	d, directory := startDriver(t, Config{}), copyTestApp(t, "kernelstate", "")
	const watchingServer = `const watcher = fs.watch("/tmp");
		http.createServer((_, response) => { watcher.once("change", () => response.end("ok")); fs.writeFileSync("/tmp/file", "") }).listen(8080)`
	for name, test := range map[string]struct{ command, expectedReason string }{
		"SQLite in the app's directory":   {"python3 server.py open_database app.db 'create table boot(id)'", "an open SQLite database"},
		"SQLite in the scratch directory": {"python3 server.py open_database /tmp/app.db 'pragma journal_mode=wal'", "an open SQLite database"},
		"empty SQLite database":           {"python3 server.py open_database app.db", "an open, empty database"},
		"closed SQLite database":          {"python3 server.py close_database app.db", ""},
		"SO_REUSEPORT":                    {"python3 server.py share_port", "SO_REUSEPORT"},
		"fs.watch":                        {"node -e '" + watchingServer + "'", "an inotify watch"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			build := driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "-c", "exec " + test.command}, StartMode: driver.StartClone}
			if test.expectedReason != "" {
				build.StartMode = driver.StartAuto
			}
			spec := buildSnapshot(t, d, build)
			requireHazard(t, spec, test.expectedReason)
			for range 2 {
				started := restoreSnapshot(t, d, spec)
				require.Equal(t, "ok", callApp(t, started, "/", ""))
				started.Stop(0)
			}
		})
	}
}

func TestRequestedCloneResetsConnections(t *testing.T) {
	d := startDriver(t, Config{})
	const script = `net.createServer().listen(9000).on("connection", (socket) => socket.on("error", () => {}));
		const failure = events.once(net.connect(9000), "error");
		http.createServer(async (_, response) => response.end((await failure)[0].code)).listen(8080)`
	spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"node", "-e", script}, StartMode: driver.StartClone})
	require.Equal(t, "ECONNRESET", callApp(t, restoreSnapshot(t, d, spec), "/", ""))
}
