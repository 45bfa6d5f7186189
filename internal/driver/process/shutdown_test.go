//go:build linux

package process

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
)

// slowShutdownServer needs its child to survive the first SIGTERM. It dies of a second unless its argument is "tolerant".
const slowShutdownServer = `
const child = require("child_process").spawn("sleep", ["600"]);
require("http").createServer((request, response) => response.end("served")).listen(process.env.PORT);
process.once("SIGTERM", () => setTimeout(() => { console.log("flushed", child.signalCode); process.exit(); }, 300));
if (process.argv[2] === "tolerant") process.on("SIGTERM", () => {});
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
const child = require("child_process").spawn("node", ["server.js", ...process.argv.slice(2)], {stdio: "inherit"});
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

// slowWorker outlasts the shutdown of slowShutdownServer, and dies of a second SIGTERM unless its first argument is "on".
// Its second argument replaces the 2,000 ms that its shutdown takes.
const slowWorker = `
let signalCount = 0;
process[process.argv[2]]("SIGTERM", () => signalCount++ || setTimeout(() => { console.log("worker", signalCount); process.exit(); }, process.argv[3] ?? 2000));
require("fs").writeFileSync("started", "");
setInterval(() => {}, 1e6);
`

// workerLauncher runs slowWorker, and evaluates its first argument at SIGTERM.
const workerLauncher = `
const child = require("child_process").spawn("node", ["worker.js", "on", ...process.argv.slice(3)], {stdio: "inherit"});
process.on("SIGTERM", () => setTimeout(() => eval(process.argv[2]), 50));
`

const (
	flushed       = "flushed null\n"
	waitForWorker = "until [ -e started ]; do sleep 0.01; done; "
	cat           = `(trap "" TERM; exec cat)` // It gets SIGTERM at the server's exit, and may not have copied the last line.
)

type shutdownCase struct{ script, expectedOutput string }

// checkShutdowns runs each script once for each of stopFunctions, and compares the end of its output.
func checkShutdowns(t *testing.T, cases map[string]shutdownCase, stopFunctions ...func(driver.Instance)) {
	t.Parallel()
	d := startDriver(t, Config{})
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := writeArtifact(t, "npm", map[string]string{
				"start.sh": test.script, "package.json": `{"scripts": {"start": "node server.js"}}`,
				"server.js": slowShutdownServer, "messages.js": messageServer, "once.js": oneShotServer,
				"init.py": groupInit, "wrapper.js": forwardingWrapper, "worker.js": slowWorker, "launcher.js": workerLauncher,
				"counting.js": oneShotServer + `let signalCount = 0; process.on("SIGTERM", () => signalCount++ && process.exit(1));`,
			})
			spec := buildSnapshot(t, d, driver.BuildSpec{
				ArtifactDirectory: directory, Command: []string{"sh", "start.sh"}, ReadinessPath: "/",
				StartMode: driver.StartBoot, ShutdownTimeout: time.Millisecond,
			})
			for index, stop := range stopFunctions {
				var output outputTail
				spec.Log = output.writeChunk
				restored := restoreSnapshot(t, d, spec)
				require.Equal(t, "served", callApp(t, restored, "/", ""))
				stop(restored)
				_ = waitForExit(t, restored) // Its status is that of a wrapper.
				appOutput := noticePattern.ReplaceAllString(output.String(), "")
				require.True(t, strings.HasSuffix(appOutput, test.expectedOutput), "stop function %d: output = %q", index, output.String())
			}
		})
	}
}

var noticePattern = regexp.MustCompile(`\[cirrus: .*\n`)

// stopLikeAContainer is the reference, "docker run --init": init forwards SIGTERM
// to the main process and exits with it, which kills all others.
func stopLikeAContainer(app driver.Instance) { app.(*instance).sandbox.SendSignal(unix.SIGTERM) }

// stopWithoutTimeout makes waitForExit fail if the host waits for half of the timeout.
func stopWithoutTimeout(app driver.Instance) { app.Stop(4 * testTimeout) }

func TestShutdownThatCompletesInAContainerCompletes(t *testing.T) {
	const repeatedWait = `trap "kill \$worker" TERM; node worker.js on & worker=$!; ` + waitForWorker +
		`node server.js & while kill -0 $worker 2> /dev/null; do wait $worker; done; kill $!; wait`
	checkShutdowns(t, map[string]shutdownCase{
		"none":                             {"exec node server.js", flushed},
		"shell that forwards late":         {"trap 'sleep 0.1; kill $!; wait' TERM; node server.js & wait", flushed},
		"shell that polls":                 {"trap 'kill $!; wait; exit' TERM; node server.js & while true; do sleep 0.25; done", flushed},
		"shell that calls the server":      {`trap 'curl -s 127.0.0.1:$PORT; sleep 0.1; kill $!; wait' TERM; node server.js & wait`, "served" + flushed},
		"two shells that forward":          {`trap 'sleep 0.1; kill $!; wait' TERM; sh -c 'trap "kill \$!" TERM; node server.js & wait; wait; wait' & wait`, flushed},
		"program that forwards late":       {`exec node -e 'const child = require("child_process").spawn("node", ["server.js"], {stdio: "inherit"}); process.on("SIGTERM", () => setTimeout(() => child.kill(), 150))'`, flushed},
		"busy shell that expects an exit":  {`trap 'kill $!; end=$(($(date +%s) + 30)); while grep -qs "State:.[^Z]" /proc/$!/status; do [ $(date +%s) -lt $end ] || kill -9 $!; i=0; while [ $i -lt 100000 ]; do i=$((i + 1)); done; done' TERM; node server.js & wait`, flushed},
		"GNU timeout":                      {"exec timeout 1d node server.js", "flushed SIGTERM\n"}, // it signals its whole group
		"shell that signals its group":     {"trap 'trap \"\" TERM; kill 0; wait' TERM; node wrapper.js tolerant & wait", "flushed SIGTERM\n"},
		"init that signals a group":        {"exec python3 init.py node wrapper.js tolerant", "flushed SIGTERM\n"},
		"init that reads a signalfd":       {"USE_SIGNALFD=1 exec python3 init.py node wrapper.js tolerant", "flushed SIGTERM\n"},
		"program that sends a message":     {`exec node -e 'const child = require("child_process").fork("messages.js", {execArgv: []}); process.on("SIGTERM", () => child.send("stop"))'`, flushed},
		"program that writes to a pipe":    {`exec python3 -c 'import os, signal, subprocess as s; p = s.Popen(["node", "messages.js"], stdin=-1); os.set_blocking(p.stdin.fileno(), False); signal.set_wakeup_fd(p.stdin.fileno()); signal.signal(15, lambda *_: None); p.wait()'`, flushed},
		"shell that calls another port":    {`trap 'curl -s 127.0.0.1:9000; wait' TERM; node messages.js & wait`, flushed},
		"shell that signals a worker":      {`trap 'kill $worker $!; wait' TERM; node worker.js on & worker=$!; ` + waitForWorker + `node server.js & wait`, "worker 1\n"},
		"trap that ends a worker first":    {`exec bash -c 'trap "kill \$worker; wait \$worker; kill \$!; wait" TERM; node worker.js on & worker=$!; ` + waitForWorker + `node server.js & wait'`, "worker 1\n" + flushed},
		"trap above a background pipeline": {`exec bash -c 'trap "sleep 0.3; kill \$(jobs -p); wait" TERM; node server.js | ` + cat + ` & wait'`, flushed},
		"trap that waits for a worker":     {`exec bash -c 'trap "kill \$worker; wait \$worker; kill \$!; wait" TERM; node worker.js on & worker=$!; ` + waitForWorker + `node server.js <&0 & wait'`, "worker 1\n" + flushed},
		"script that waits for a worker":   {"exec bash -c 'trap : TERM; node worker.js on & worker=$!; " + waitForWorker + "node server.js <&0 &\nwait $!\nkill $worker\nwait $worker\nkill $!\nwait'", "worker 1\n" + flushed},
		"bash that polls":                  {`exec bash -c 'trap "kill \$(jobs -p); wait; exit" TERM; node server.js | ` + cat + ` & while true; do sleep 1; done'`, flushed},
		"bash that repeats a wait":         {`exec bash -c '` + repeatedWait + `'`, "worker 1\n" + flushed},
		"shell that repeats a wait":        {repeatedWait, "worker 1\n" + flushed},
		"shell that signals a worker last": {`trap 'kill $!; wait $!; sleep 0.2; kill $worker; wait' TERM; node worker.js on & worker=$!; ` + waitForWorker + `node server.js & wait`, flushed + "worker 1\n"},
		"Python handler that writes":       {`exec python3 -c 'import os, signal, subprocess as s; p = s.Popen(["node", "messages.js"], stdin=-1); signal.signal(15, lambda *_: os.write(p.stdin.fileno(), b"x")); p.wait()'`, flushed},
		"stop file":                        {"trap 'kill $!; touch stop; wait' TERM; (until [ -e stop ]; do sleep 0.2; done; sleep 2; echo worker 1) & node server.js & wait", "worker 1\n"},
		"timeout above a wrapper":          {"exec timeout 1d node wrapper.js tolerant", "flushed SIGTERM\n"},
	}, stopLikeAContainer, stopWithoutTimeout)
}

// In a container, the exit of the main process would kill these servers or workers.
func TestOrphansGetOneSIGTERM(t *testing.T) {
	checkShutdowns(t, map[string]shutdownCase{
		"npm":                               {"exec npm start --no-update-notifier", flushed},
		"shell":                             {"node server.js; true", flushed},
		"shell that forwards":               {"trap 'kill $!' TERM; node server.js & wait", flushed},
		"init whose child exits first":      {`exec python3 init.py sh -c 'trap : TERM; sh -c "node server.js tolerant; true"; i=0; while [ $i -lt 50000 ]; do i=$((i + 1)); done'`, "flushed SIGTERM\n"},
		"shell that exits before a worker":  {`trap 'kill $worker $!' TERM; node worker.js once & worker=$!; ` + waitForWorker + `node server.js & wait`, "worker 1\n"},
		"message before the signal":         {`exec node -e 'const child = require("child_process").fork("once.js", {execArgv: []}); child.on("message", () => process.exit()); process.on("SIGTERM", () => { child.send("drain"); setTimeout(() => child.kill(), 150); })'`, flushed},
		"restart loop":                      {"while true; do node server.js; done", flushed},
		"pipeline":                          {"node server.js | cat", flushed},
		"worker beside the server":          {`(trap 'echo worker; exit' TERM; sleep 600 & wait; sleep 600) & exec sh -c "node server.js; true"`, flushed + "worker\n"},
		"orphaned process group":            {`exec python3 init.py python3 -c 'import os, subprocess; subprocess.run(["node", "server.js"], preexec_fn=os.setpgrp)'`, flushed},
		"worker below a launcher":           {"node launcher.js 'child.kill()' & " + waitForWorker + "exec node server.js", flushed + "worker 1\n"},
		"launcher that exits":               {"node launcher.js 'process.exit()' & " + waitForWorker + "exec node server.js", flushed + "worker 1\n"},
		"EXIT trap":                         {"exec bash -c 'node worker.js on & " + waitForWorker + `node server.js & trap "kill \$(jobs -p)" EXIT; wait'`, "worker 1\n"},
		"external kill":                     {"exec bash -c 'node worker.js on & " + waitForWorker + `node server.js & trap "jobs -p | xargs kill" EXIT; wait'`, "worker 1\n"},
		"signal after a sleep":              {"trap 'sleep 0.5; kill $worker $!' TERM; node worker.js on & worker=$!; " + waitForWorker + "node server.js & wait; true", "worker 1\n"},
		"permanent handler after a message": {`exec node -e 'const child = require("child_process").fork("counting.js", {execArgv: []}); child.on("message", () => process.exit()); process.on("SIGTERM", () => { child.send("drain"); setTimeout(() => child.kill(), 150); })'`, flushed},
	}, stopWithoutTimeout)
}

// No process of these scripts passes SIGTERM on, so a container would end with SIGKILL.
func TestProcessBelowAWaitingWrapperGetsSIGTERMBeforeSIGKILL(t *testing.T) {
	checkShutdowns(t, map[string]shutdownCase{
		"shell with a trap":              {"trap 'echo cleaned' TERM; node server.js; true", flushed + "cleaned\n"},
		"init below a shell":             {"trap : TERM; python3 init.py node wrapper.js; true", flushed},
		"trap above a pipeline":          {"trap 'echo cleaned' TERM; node server.js | cat; true", flushed + "cleaned\n"},
		"pipeline of standard error":     {"trap 'echo cleaned' TERM; node server.js 2>&1 > access.log | " + cat + "; cat access.log; rm access.log", "cleaned\n" + flushed},
		"pipeline of another descriptor": {`exec bash -c 'trap "echo cleaned" TERM; node server.js 3>&1 > access.log | ` + cat + `; cat access.log; rm access.log'`, "cleaned\n" + flushed},
		"trap above a background job":    {`exec bash -c 'trap "kill %1 2> /dev/null" TERM; sleep 600 & node server.js; true'`, flushed},
		"bash above a pipeline":          {`exec bash -c 'trap "echo cleaned" TERM; node server.js | ` + cat + ` | ` + cat + `; true'`, flushed + "cleaned\n"},
		"input from a pipe":              {"sleep 600 & trap 'kill $! 2> /dev/null' TERM; echo config | node server.js; true", flushed},
		"input from a running command":   {"trap : TERM; sleep 600 | node server.js > access.log; cat access.log; rm access.log", flushed},
		"input from a here-document":     {"sleep 600 & trap : TERM; node server.js <<END\nconfig\nEND\ntrue", flushed},
		"pipeline without input":         {"trap : TERM; node server.js < /dev/null | " + cat + "; true", flushed},
		"bash with input from a pipe":    {`exec bash -c 'sleep 600 & disown; trap : TERM; echo config | node server.js; true'`, flushed},
		"bash with a here-string":        {`exec bash -c 'sleep 600 & disown; trap : TERM; node server.js <<< config; true'`, flushed},
		"bash pipeline without input":    {`exec bash -c 'trap : TERM; node server.js < /dev/null | ` + cat + `; true'`, flushed},
		"worker that flushes at EOF":     {`trap : TERM; { ` + waitForWorker + `exec node server.js; } | node -e 'process.on("SIGTERM", () => {}); process.stdin.resume().on("end", () => setTimeout(console.log, 500, "shipped")); fs.writeFileSync("started", "")'; true`, "shipped\n"},
		"trap that waits for a helper":   {`trap 'kill $!; wait; echo cleaned' TERM; sleep 600 & node server.js & wait`, "cleaned\n"},
		"launcher that waits":            {"node launcher.js 0 200 & " + waitForWorker + "exec node server.js", flushed + "worker 1\n"},
		"trap that calls a worker":       {`trap 'curl -s 127.0.0.1:9000; kill $!' TERM; node -e 'http.createServer((_, r) => r.end()).listen(9000, () => require("./worker.js"))' worker on 200 & ` + waitForWorker + "node server.js & wait; true", flushed + "worker 1\n"},
		"worker that gets no signal":     {"trap 'kill $!; wait' TERM; node worker.js on 200 & " + waitForWorker + "node server.js & wait", flushed + "worker 1\n"},
		"server that closes its pipe":    {`exec bash -c 'trap : TERM; node server.js >&2 | (trap exit TERM; sleep 600 & wait); true'`, flushed},
	}, func(app driver.Instance) { app.Stop(5 * time.Second) })
}

// The group's signal and the forwarded one are two, and the second kills the server before its flush.
func TestWrappersThatSignalTwiceEndTheServerAsInAContainer(t *testing.T) {
	const wrapper = `node -e '
const server = "http.createServer((_, r) => r.end(\"served\")).listen(process.env.PORT);" +
  "process.once(\"SIGTERM\", () => { setTimeout(console.log, 30000, \"flushed\"); setImmediate(() => process.send(0)); })";
const child = child_process.spawn("node", ["-e", server], {stdio: [0, 1, 2, "ipc"]});
process.on("SIGTERM", () => {});
child.on("message", () => child.kill()).on("exit", (_, signal) => console.log("server died of", signal));'`
	const died = "server died of SIGTERM\n"
	checkShutdowns(t, map[string]shutdownCase{
		"shell that signals its group": {`trap 'trap "" TERM; kill 0; wait' TERM; ` + wrapper + " & wait", died},
		"init that signals a group":    {"exec python3 init.py " + wrapper, died},
		"init that reads a signalfd":   {"USE_SIGNALFD=1 exec python3 init.py " + wrapper, died},
		"GNU timeout":                  {"exec timeout 1d " + wrapper, died},
	}, stopLikeAContainer, stopWithoutTimeout)
}

// These are cases of the tests above, for which the host's late signal gives less than the whole timeout.
func TestContainerGivesNoSignalBelowAWaitingWrapper(t *testing.T) {
	checkShutdowns(t, map[string]shutdownCase{
		"worker that gets no signal":  {"trap 'kill $!; wait' TERM; node worker.js on 0 & " + waitForWorker + "node server.js & wait", flushed},
		"server that closes its pipe": {`echo started; exec bash -c 'trap : TERM; node server.js >&2 | sleep 600; true'`, "started\n"},
		"worker that flushes at EOF":  {`echo started; trap : TERM; node server.js | cat; true`, "started\n"},
	}, func(app driver.Instance) {
		stopLikeAContainer(app)
		time.AfterFunc(5*time.Second, func() { app.Stop(0) })
	})
}

func TestOnlyTheMainProcessIsSignalledWhileItRuns(t *testing.T) {
	checkShutdowns(t, map[string]shutdownCase{
		"server and worker": {
			`trap 'sleep 1.5; kill -9 $worker $!; wait 2> /dev/null; echo done' TERM; node worker.js on 0 & worker=$!; ` + waitForWorker +
				`echo started; node server.js & wait`,
			"started\ndone\n",
		},
	}, stopLikeAContainer, stopWithoutTimeout)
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

func TestGuardStopsTheThreadsOfAServerDuringItsShutdown(t *testing.T) {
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

func TestMainThreadOfAWrappedServerReceivesSIGTERM(t *testing.T) {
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

func TestKillEndsAShutdownInProgress(t *testing.T) {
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
