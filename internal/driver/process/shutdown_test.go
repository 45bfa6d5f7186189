//go:build linux

package process

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// slowShutdownServer dies of a second SIGTERM, and needs its child to survive the first.
const slowShutdownServer = `
const child = require("child_process").spawn("sleep", ["600"]);
require("http").createServer((request, response) => response.end("served")).listen(process.env.PORT);
process.once("SIGTERM", () => setTimeout(() => { console.log("flushed", child.signalCode); process.exit(); }, 300));
`

// groupInit forwards every signal to its child's process group, and sends SIGTERM to it when the
// child exits, as dumb-init does. With USE_SIGNALFD it receives signals as catatonit does.
const groupInit = `
import contextlib, ctypes, os, signal, subprocess, sys
child = subprocess.Popen(sys.argv[1:], start_new_session=True)
signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
descriptor = ctypes.CDLL(None).signalfd(-1, b"\xff" * 128, 0) if "USE_SIGNALFD" in os.environ else None
while child.poll() is None:
    number = os.read(descriptor, 128)[0] if descriptor else signal.sigwaitinfo(signal.valid_signals()).si_signo
    if number != signal.SIGCHLD:
        os.killpg(child.pid, number)
with contextlib.suppress(ProcessLookupError):
    os.killpg(child.pid, signal.SIGTERM)
`

// forwardingWrapper runs the server, and forwards SIGTERM after 100 ms of work.
const forwardingWrapper = `
const child = require("child_process").spawn("node", ["server.js"], {stdio: "inherit"});
process.on("SIGTERM", () => { for (const end = Date.now() + 100; Date.now() < end;); child.kill(); });
`

// messageServer flushes only at a request through IPC, its standard input or a second listener. SIGTERM kills it.
const messageServer = `
const flush = () => setTimeout(() => { console.log("flushed null"); process.exit(); }, 300);
process.on("message", flush);
process.stdin.on("data", flush);
require("net").createServer(flush).listen(9000);
require("http").createServer((request, response) => response.end("served")).listen(process.env.PORT);
`

// oneShotServer keeps listening during its flush, confirms SIGTERM through IPC, and dies of a second one.
const oneShotServer = `
require("http").createServer((request, response) => response.end("served")).listen(process.env.PORT);
process.once("SIGTERM", () => {
  setTimeout(() => process.send("flushing"), 50);
  setTimeout(() => { console.log("flushed null"); process.exit(); }, 1000);
});
`

// slowWorker outlasts the shutdown of slowShutdownServer, and dies of a second SIGTERM unless its argument is "on".
const slowWorker = `
let signalCount = 0;
process[process.argv[2]]("SIGTERM", () => signalCount++ || setTimeout(() => { console.log("worker", signalCount); process.exit(); }, 2000));
require("fs").writeFileSync("started", "");
setInterval(() => {}, 1e6);
`

func TestServerGetsOneSIGTERMUnderAnyWrapper(t *testing.T) {
	d := startDriver(t, Config{})
	const flushed, waitForWorker = "flushed null\n", "until [ -e started ]; do sleep 0.01; done; "
	const cat = `(trap "" TERM; exec cat)` // It gets SIGTERM at the server's exit, and may not have copied the last line.
	const repeatedWait = `trap "kill \$worker" TERM; node worker.js on & worker=$!; ` + waitForWorker +
		`node server.js & while kill -0 $worker 2> /dev/null; do wait $worker; done; kill $!; wait`
	for name, test := range map[string]struct{ script, expectedOutput string }{
		"none":                             {"exec node server.js", flushed},
		"npm":                              {"exec npm start --no-update-notifier", flushed},
		"shell":                            {"node server.js; true", flushed},
		"shell that forwards":              {"trap 'kill $!' TERM; node server.js & wait", flushed},
		"shell with a trap":                {"trap 'echo cleaned' TERM; node server.js; true", flushed + "cleaned\n"},
		"shell that forwards late":         {"trap 'sleep 0.1; kill $!; wait' TERM; node server.js & wait", flushed},
		"shell that polls":                 {"trap 'kill $!; wait; exit' TERM; node server.js & while true; do sleep 0.25; done", flushed},
		"shell that calls the server":      {`trap 'curl -s 127.0.0.1:$PORT; sleep 0.1; kill $!; wait' TERM; node server.js & wait`, "served" + flushed},
		"two shells that forward":          {`trap 'sleep 0.1; kill $!; wait' TERM; sh -c 'trap "kill \$!" TERM; node server.js & wait; wait; wait' & wait`, flushed},
		"program that forwards late":       {`exec node -e 'const child = require("child_process").spawn("node", ["server.js"], {stdio: "inherit"}); process.on("SIGTERM", () => setTimeout(() => child.kill(), 150))'`, flushed},
		"busy shell that expects an exit":  {`trap 'kill $!; end=$(($(date +%s) + 30)); while grep -qs "State:.[^Z]" /proc/$!/status; do [ $(date +%s) -lt $end ] || kill -9 $!; i=0; while [ $i -lt 100000 ]; do i=$((i + 1)); done; done' TERM; node server.js & wait`, flushed},
		"GNU timeout":                      {"exec timeout 1d node server.js", "flushed SIGTERM\n"}, // it signals its whole group
		"shell that signals its group":     {"trap 'trap \"\" TERM; kill 0; wait' TERM; node wrapper.js & wait", "flushed SIGTERM\n"},
		"init that signals a group":        {"exec python3 init.py node wrapper.js", "flushed SIGTERM\n"},
		"init below a shell":               {"trap : TERM; python3 init.py node wrapper.js; true", "flushed SIGTERM\n"},
		"init that reads a signalfd":       {"USE_SIGNALFD=1 exec python3 init.py node wrapper.js", "flushed SIGTERM\n"},
		"init whose child exits first":     {`exec python3 init.py sh -c 'trap : TERM; sh -c "node server.js; true"; i=0; while [ $i -lt 50000 ]; do i=$((i + 1)); done'`, "flushed SIGTERM\n"},
		"program that sends a message":     {`exec node -e 'const child = require("child_process").fork("messages.js", {execArgv: []}); process.on("SIGTERM", () => child.send("stop"))'`, flushed},
		"program that writes to a pipe":    {`exec python3 -c 'import os, signal, subprocess as s; p = s.Popen(["node", "messages.js"], stdin=-1); os.set_blocking(p.stdin.fileno(), False); signal.set_wakeup_fd(p.stdin.fileno()); signal.signal(15, lambda *_: None); p.wait()'`, flushed},
		"shell that calls another port":    {`trap 'curl -s 127.0.0.1:9000; wait' TERM; node messages.js & wait`, flushed},
		"shell that signals a worker":      {`trap 'kill $worker $!; wait' TERM; node worker.js on & worker=$!; ` + waitForWorker + `node server.js & wait`, "worker 1\n"},
		"shell that exits before a worker": {`trap 'kill $worker $!' TERM; node worker.js once & worker=$!; ` + waitForWorker + `node server.js & wait`, "worker 1\n"},
		"trap above a pipeline":            {"trap 'echo cleaned' TERM; node server.js | cat; true", flushed + "cleaned\n"},
		"pipeline of standard error":       {"trap 'echo cleaned' TERM; node server.js 2>&1 > access.log | " + cat + "; cat access.log; rm access.log", "cleaned\n" + flushed},
		"pipeline of another descriptor":   {`exec bash -c 'trap "echo cleaned" TERM; node server.js 3>&1 > access.log | ` + cat + `; cat access.log; rm access.log'`, "cleaned\n" + flushed},
		"trap above a background job":      {`exec bash -c 'trap "kill %1 2> /dev/null" TERM; sleep 600 & node server.js; true'`, flushed},
		"trap that ends a worker first":    {`exec bash -c 'trap "kill \$worker; wait \$worker; kill \$!; wait" TERM; node worker.js on & worker=$!; ` + waitForWorker + `node server.js & wait'`, "worker 1\n" + flushed},
		"trap above a background pipeline": {`exec bash -c 'trap "sleep 0.3; kill \$(jobs -p); wait" TERM; node server.js | ` + cat + ` & wait'`, flushed},
		"trap that waits for a worker":     {`exec bash -c 'trap "kill \$worker; wait \$worker; kill \$!; wait" TERM; node worker.js on & worker=$!; ` + waitForWorker + `node server.js <&0 & wait'`, "worker 1\n" + flushed},
		"script that waits for a worker":   {"exec bash -c 'trap : TERM; node worker.js on & worker=$!; " + waitForWorker + "node server.js <&0 &\nwait $!\nkill $worker\nwait $worker\nkill $!\nwait'", "worker 1\n" + flushed},
		"bash that polls":                  {`exec bash -c 'trap "kill \$(jobs -p); wait; exit" TERM; node server.js | ` + cat + ` & while true; do sleep 1; done'`, flushed},
		"bash above a pipeline":            {`exec bash -c 'trap "echo cleaned" TERM; node server.js | ` + cat + ` | ` + cat + `; true'`, flushed + "cleaned\n"},
		"message before the signal":        {`exec node -e 'const child = require("child_process").fork("once.js", {execArgv: []}); child.on("message", () => process.exit()); process.on("SIGTERM", () => { child.send("drain"); setTimeout(() => child.kill(), 150); })'`, flushed},
		"input from a pipe":                {"sleep 600 & trap 'kill $! 2> /dev/null' TERM; echo config | node server.js; true", flushed},
		"input from a running command":     {"trap : TERM; sleep 600 | node server.js > access.log; cat access.log; rm access.log", flushed},
		"input from a here-document":       {"sleep 600 & trap : TERM; node server.js <<END\nconfig\nEND\ntrue", flushed},
		"pipeline without input":           {"trap : TERM; node server.js < /dev/null | " + cat + "; true", flushed},
		"bash with input from a pipe":      {`exec bash -c 'sleep 600 & disown; trap : TERM; echo config | node server.js; true'`, flushed},
		"bash with a here-string":          {`exec bash -c 'sleep 600 & disown; trap : TERM; node server.js <<< config; true'`, flushed},
		"bash pipeline without input":      {`exec bash -c 'trap : TERM; node server.js < /dev/null | ` + cat + `; true'`, flushed},
		"bash that repeats a wait":         {`exec bash -c '` + repeatedWait + `'`, "worker 1\n" + flushed},
		"shell that repeats a wait":        {repeatedWait, "worker 1\n" + flushed},
		"shell that signals a worker last": {`trap 'kill $!; wait $!; sleep 0.2; kill $worker; wait' TERM; node worker.js on & worker=$!; ` + waitForWorker + `node server.js & wait`, flushed + "worker 1\n"},
		"Python handler that writes":       {`exec python3 -c 'import os, signal, subprocess as s; p = s.Popen(["node", "messages.js"], stdin=-1); signal.signal(15, lambda *_: os.write(p.stdin.fileno(), b"x")); p.wait()'`, flushed},
		"worker that flushes at EOF":       {`trap : TERM; { ` + waitForWorker + `exec node server.js; } | node -e 'process.stdin.resume().on("end", () => setTimeout(console.log, 500, "shipped")); fs.writeFileSync("started", "")'; true`, "shipped\n"},
		"trap that waits for a helper":     {`trap 'kill $!; wait; echo cleaned' TERM; sleep 600 & node server.js & wait`, "cleaned\n"},
		"restart loop":                     {"while true; do node server.js; done", flushed},
		"pipeline":                         {"node server.js | cat", flushed},
		"worker beside the server":         {`(trap 'echo worker; exit' TERM; sleep 600 & wait; sleep 600) & exec sh -c "node server.js; true"`, flushed + "worker\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := writeArtifact(t, "npm", map[string]string{
				"server.js": slowShutdownServer, "start.sh": test.script, "package.json": `{"scripts": {"start": "node server.js"}}`,
				"init.py": groupInit, "wrapper.js": forwardingWrapper, "messages.js": messageServer, "worker.js": slowWorker, "once.js": oneShotServer,
			})
			var output outputTail
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "start.sh"}, ReadinessPath: "/"})
			spec.Log = output.writeChunk
			restored := restoreSnapshot(t, d, spec)
			require.Equal(t, "served", callApp(t, restored, "/", ""))
			restored.Stop(4 * testTimeout) // A wrapper that is given its half exceeds testTimeout.
			require.NoError(t, waitForExit(t, restored))
			require.True(t, strings.HasSuffix(output.String(), test.expectedOutput), "output: %q", output.String())
		})
	}
}

func TestForcedKillAndDiscardedFilesAreLogged(t *testing.T) {
	d := startDriver(t, Config{})
	var output outputTail
	spec := buildSnapshot(t, d, driver.BuildSpec{
		Command: []string{"sh", "-c", "echo boot | tee boot /tmp/boot > /dev/null; sleep 0.05; exec ./probe"}, Environment: []string{"IGNORE_SIGTERM=1"},
	})
	spec.Log = output.writeChunk
	restored := restoreSnapshot(t, d, spec)
	<-restored.Restored()
	callApp(t, restored, "/shell", "mkdir __pycache__; touch empty; echo row | tee data/file __pycache__/code /tmp/upload")
	restored.Stop(100 * time.Millisecond)
	require.NoError(t, waitForExit(t, restored))
	require.Contains(t, output.String(), "[cirrus: killing the app, which still runs 100ms after SIGTERM")
	require.Contains(t, output.String(), `[cirrus: discarded the files that this instance wrote: ["/app/data/file" "/tmp/upload"]]`)
}

func TestWrapperBelowOneThatUsesItsWholeTimeCanStillForward(t *testing.T) {
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "node", map[string]string{
		"server.js":  slowShutdownServer,
		"wrapper.js": `const child = require("child_process").spawn("node", ["server.js"], {stdio: "inherit"}); process.on("SIGTERM", () => setTimeout(() => child.kill(), 150))`,
		"start.sh":   "trap 'wait $!' TERM; sleep 600 & node wrapper.js & wait $!",
	})
	var output outputTail
	spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "start.sh"}, ReadinessPath: "/"})
	spec.Log = output.writeChunk
	restored := restoreSnapshot(t, d, spec)
	require.Equal(t, "served", callApp(t, restored, "/", ""))
	restored.Stop(20 * time.Second)
	_ = waitForExit(t, restored) // The shell's status is that of its interrupted command.
	require.Contains(t, output.String(), "flushed null\n")
}

func TestServerFinishesItsShutdownAfterItsGroupIsContinued(t *testing.T) {
	d := startDriver(t, Config{})
	for name, command := range map[string][]string{
		"GNU timeout above a forwarding wrapper": {"timeout", "1d", "node", "wrapper.js"},
		"short timeout below an init": {"python3", "init.py", "node", "-e", `const child = require("child_process").spawn("node", ["server.js"], {stdio: "inherit"});
const isStopped = () => /State:.[Tt]/.test(require("fs").readFileSync("/proc/" + child.pid + "/status"));
process.on("SIGTERM", () => {
  child.kill();
  for (const end = Date.now() + 1000; isStopped();) if (Date.now() > end) return child.kill("SIGKILL");
})`},
		"orphaned process group": {"python3", "init.py", "python3", "-c", `import os, subprocess; subprocess.run(["node", "server.js"], preexec_fn=os.setpgrp)`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := writeArtifact(t, "node", map[string]string{"server.js": slowShutdownServer, "init.py": groupInit, "wrapper.js": forwardingWrapper})
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: command, ReadinessPath: "/"})
			checkShutdown := func() error {
				var output outputTail
				spec.Log = output.writeChunk
				restored := restoreSnapshot(t, d, spec)
				require.Equal(t, "served", callApp(t, restored, "/", ""))
				restored.Stop(2 * testTimeout)
				_ = waitForExit(t, restored) // The wrapper's status depends on how its child ended.
				if !strings.Contains(output.String(), "flushed") {
					return fmt.Errorf("output = %q, expected the server's flush", output.String())
				}
				return nil
			}
			if name == "short timeout below an init" {
				knownbug.ExpectInAnyAttempt(t, name, checkShutdown)
			} else {
				require.NoError(t, checkShutdown())
			}
		})
	}
}

func TestPermanentHandlerGetsOneSIGTERMAfterAMessage(t *testing.T) {
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "node", map[string]string{
		"server.js": oneShotServer + `let signalCount = 0; process.on("SIGTERM", () => signalCount++ && process.exit(1));`,
		"wrapper.js": `const child = require("child_process").fork("server.js").on("message", () => process.exit());
process.on("SIGTERM", () => { child.send("drain"); setTimeout(() => child.kill(), 150); })`,
	})
	knownbug.ExpectInAnyAttempt(t, "second SIGTERM after a message", func() error {
		var output outputTail
		spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"node", "wrapper.js"}, ReadinessPath: "/"})
		spec.Log = output.writeChunk
		restored := restoreSnapshot(t, d, spec)
		require.Equal(t, "served", callApp(t, restored, "/", ""))
		restored.Stop(2 * testTimeout)
		require.NoError(t, waitForExit(t, restored))
		if !strings.Contains(output.String(), "flushed") {
			return fmt.Errorf("output = %q, expected the server's flush", output.String())
		}
		return nil
	})
}

func TestWorkerThatItsWrapperDoesNotSignalGetsTheRemainingTimeout(t *testing.T) {
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "node", map[string]string{
		"server.js": slowShutdownServer, "worker.js": slowWorker,
		"start.sh": "trap 'kill $!; wait' TERM; node worker.js on & until [ -e started ]; do sleep 0.01; done; node server.js & wait",
	})
	knownbug.ExpectInAnyAttempt(t, "worker gets half of the timeout", func() error {
		var output outputTail
		spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "start.sh"}, ReadinessPath: "/"})
		spec.Log = output.writeChunk
		restored := restoreSnapshot(t, d, spec)
		require.Equal(t, "served", callApp(t, restored, "/", ""))
		restored.Stop(3 * time.Second) // The server needs 0.3 s, and the worker 2 s.
		_ = waitForExit(t, restored)   // The status depends on whether the worker was killed.
		if !strings.Contains(output.String(), "worker 1\n") {
			return fmt.Errorf("output = %q, expected the worker's shutdown", output.String())
		}
		return nil
	})
}

func TestWorkerFinishesItsShutdown(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	const launcher = `const child = require("child_process").spawn("node", ["worker.js", "on"], {stdio: "inherit"});
process.on("SIGTERM", () => setTimeout(() => eval(process.argv[2]), 50));`
	const waitForWorker = " & until [ -e started ]; do sleep 0.01; done; "
	bugByCase := map[string]string{
		"own launcher":         "a worker gets SIGTERM from both the host and its launcher",
		"stop file":            "the host's SIGTERM interrupts the shutdown of a worker without a handler",
		"signal after a sleep": "a worker gets a second SIGTERM after its wrapper's late one",
	}
	for name, script := range map[string]string{
		"own launcher":         "node launcher.js 'child.kill()'" + waitForWorker + "exec node server.js",
		"launcher that exits":  "node launcher.js 'process.exit()'" + waitForWorker + "exec node server.js",
		"launcher that waits":  "node launcher.js 0" + waitForWorker + "exec node server.js",
		"EXIT trap":            "exec bash -c 'node worker.js on" + waitForWorker + `node server.js & trap "kill \$(jobs -p)" EXIT; wait'`,
		"external kill":        "exec bash -c 'node worker.js on" + waitForWorker + `node server.js & trap "jobs -p | xargs kill" EXIT; wait'`,
		"trap that calls it":   `trap 'curl -s 127.0.0.1:9000; kill $!' TERM; node -e 'http.createServer((_, r) => r.end()).listen(9000, () => require("./worker.js"))' worker on` + waitForWorker + "node server.js & wait; true",
		"stop file":            "trap 'kill $!; touch stop; wait' TERM; (until [ -e stop ]; do sleep 0.2; done; sleep 2; echo worker 1) & node server.js & wait",
		"signal after a sleep": "trap 'sleep 0.5; kill $worker $!' TERM; node worker.js on & worker=$!; true" + waitForWorker + "node server.js & wait; true",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := writeArtifact(t, "node", map[string]string{"server.js": slowShutdownServer, "worker.js": slowWorker, "launcher.js": launcher, "start.sh": script})
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "start.sh"}, ReadinessPath: "/"})
			checkShutdown := func() error {
				var output outputTail
				spec.Log = output.writeChunk
				restored := restoreSnapshot(t, d, spec)
				require.Equal(t, "served", callApp(t, restored, "/", ""))
				restored.Stop(2 * testTimeout)
				require.NoError(t, waitForExit(t, restored))
				require.Contains(t, output.String(), "flushed")
				if !strings.Contains(output.String(), "worker 1\n") {
					return fmt.Errorf("output = %q, expected one shutdown of the worker", output.String())
				}
				return nil
			}
			if bug, isKnown := bugByCase[name]; isKnown {
				knownbug.ExpectInAnyAttempt(t, bug, checkShutdown)
			} else {
				require.NoError(t, checkShutdown())
			}
		})
	}
}

// tsx kills a child that is paused for 30 ms. A pause shows as a context switch of a thread that never wakes.
func TestWorkerBelowALauncherIsNotPaused(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "python3", map[string]string{"worker.py": `
import os, pathlib, re, signal, threading, time
signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
if child := os.fork():
    signal.signal(signal.SIGTERM, lambda *_: os.kill(child, signal.SIGTERM))
    while not os.waitpid(child, os.WNOHANG)[0]:
        time.sleep(0.1)
    os._exit(0)
while not os.path.exists("requested"):
    time.sleep(0.1)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
thread = threading.Thread(target=signal.pause, daemon=True)
thread.start()
task = pathlib.Path(f"/proc/self/task/{thread.native_id}")
SYS_PAUSE = "34"
while (task / "syscall").read_text().split()[0] != SYS_PAUSE:
    time.sleep(0.01)
count_switches = lambda: int(re.search(r"\nvoluntary_ctxt_switches:(.*)", (task / "status").read_text())[1])
initial_count = count_switches()
os.write(1, b"counting\n")
signal.sigwait([signal.SIGTERM])
os.write(1, b"switches: %d\n" % (count_switches() - initial_count))`, "server.py": `
import http.server
class Handler(http.server.SimpleHTTPRequestHandler):
    def translate_path(self, path):
        if path.startswith("/requested"):
            open("requested", "w").close()
        return "server.py"
http.server.HTTPServer(("", 8080), Handler).serve_forever()`})
	for name, script := range map[string]string{
		"signal from a trap":   "python3 worker.py & worker=$!; trap 'kill $worker $!; wait' TERM; python3 server.py & wait; true",
		"signal from the host": "python3 worker.py & exec python3 server.py",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var output outputTail
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "-c", script}, ReadinessPath: "/"})
			spec.Log = output.writeChunk
			restored := restoreSnapshot(t, d, spec)
			callApp(t, restored, "/requested", "")
			require.Eventually(t, func() bool { return strings.Contains(output.String(), "counting") }, testTimeout, pollInterval)
			restored.Stop(2 * testTimeout)
			require.NoError(t, waitForExit(t, restored))
			require.Contains(t, output.String(), "switches: 0\n")
		})
	}
}

func TestGuardStopsTheThreadsOfAServerThatWasJustResumed(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "python3", map[string]string{"server.py": `
import http.server, mmap, os, signal, threading
MADV_WIPEONFORK = 18
records = mmap.mmap(-1, 1 << 20, flags=mmap.MAP_PRIVATE)
records.write(b"x" * len(records))
signal.signal(signal.SIGTERM, lambda *_: (records.madvise(MADV_WIPEONFORK), os.write(1, b"flushed\n"), os._exit(0)))
for _ in range(200):
    threading.Thread(target=threading.Event().wait).start()
http.server.HTTPServer(("", 8080), http.server.SimpleHTTPRequestHandler).serve_forever()`})
	spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "-c", "python3 server.py; true"}, StartMode: driver.StartClone})
	requireFlushAtEachStop(t, d, spec)
}

func requireFlushAtEachStop(t *testing.T, d *Driver, spec driver.RestoreSpec) {
	t.Helper()
	for range 5 {
		var output outputTail
		spec.Log = output.writeChunk
		restored := restoreSnapshot(t, d, spec)
		callApp(t, restored, "/", "")
		restored.Stop(2 * testTimeout)
		require.NoError(t, waitForExit(t, restored))
		require.Contains(t, output.String(), "flushed")
	}
}

func TestMainThreadOfAPausedServerReceivesSIGTERM(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "python3", map[string]string{"server.py": `
import http.server, os, signal, socket, threading, time
signal.signal(signal.SIGTERM, lambda *_: (os.write(1, b"flushed\n"), os._exit(0)))
for _ in range(20):
    threading.Thread(target=time.sleep, args=[1e9]).start()
threading.Thread(target=http.server.HTTPServer(("", 8080), http.server.SimpleHTTPRequestHandler).serve_forever).start()
signal.pause()`})
	spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "-c", "python3 server.py; true"}})
	requireFlushAtEachStop(t, d, spec)
}

func TestKillEndsPausedProcesses(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "node", map[string]string{"server.js": slowShutdownServer, "worker.js": slowWorker})
	for name, trap := range map[string]string{"by the host": "echo trapped; while :; do :; done", "by the wrapper": "echo trapped; kill -9 $worker $!; wait"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := "trap '" + trap + "' TERM; node worker.js on & worker=$!; until [ -e started ]; do sleep 0.01; done; node server.js & wait"
			var output outputTail
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "-c", script}, ReadinessPath: "/", ShutdownTimeout: time.Second})
			spec.Log = output.writeChunk
			restored := restoreSnapshot(t, d, spec)
			require.Equal(t, "served", callApp(t, restored, "/", ""))
			restored.Stop(4 * testTimeout)
			require.Eventually(t, func() bool { return strings.Contains(output.String(), "trapped") }, testTimeout, pollInterval)
			if name == "by the host" {
				restored.Stop(0)
			}
			require.NoError(t, waitForExit(t, restored))
		})
	}
}

func TestForegroundServerThatClosesItsPipeGetsTheWholeTimeout(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "node", map[string]string{
		"server.js": `require("http").createServer((request, response) => response.end("served")).listen(process.env.PORT);
process.once("SIGTERM", () => setTimeout(() => { console.error("flushed"); process.exit(); }, 2500));`,
		"start.sh": "trap : TERM; node server.js > /dev/null | sleep 600; true",
	})
	knownbug.ExpectInAnyAttempt(t, "a server that has closed its end of a pipe gets half of the timeout", func() error {
		var output outputTail
		spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"bash", "start.sh"}, ReadinessPath: "/", ShutdownTimeout: time.Second})
		spec.Log = output.writeChunk
		restored := restoreSnapshot(t, d, spec)
		require.Equal(t, "served", callApp(t, restored, "/", ""))
		restored.Stop(4 * time.Second) // The server needs 2.5 s.
		_ = waitForExit(t, restored)   // The status depends on whether the server was killed.
		if !strings.Contains(output.String(), "flushed") {
			return fmt.Errorf("output = %q, expected the server's flush", output.String())
		}
		return nil
	})
}
