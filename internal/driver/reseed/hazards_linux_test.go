package reseed_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestOnlyKnownSafeAppsAreCloned(t *testing.T) {
	d, base := startDriver(t), prepareApp(t, app{directory: "hazards"})
	build := exec.Command("sh", "-ec", `npm ci --no-audit --no-fund --prefer-offline; javac Server.java
		CGO_ENABLED=0 go build -o server gosource/main.go
		CGO_ENABLED=0 go build -ldflags=-s -o pcg-server gosource/main.go gosource/pcg.go
		CGO_ENABLED=0 go build -o reader-server gosource/main.go gosource/reader.go
		CGO_ENABLED=0 go build -buildmode=pie -ldflags=-s -o stripped-server gosource/main.go
		CGO_ENABLED=1 GOEXPERIMENT=boringcrypto go build -ldflags=-s -o boring-server gosource/main.go
		g++ -shared -fPIC -o native.so native.cc; g++ -shared -fPIC -DREENTRANT -o reentrant.so native.cc
		(cd extension; cargo build --offline --quiet; mv target/debug/libextension.so ../extension.node; rm -r target)
		mkdir markupsafe; cp native.so markupsafe/_speedups.so; gcc -shared -fPIC -o libsqlite3.so.0 old_sqlite.c
		cp /usr/lib/x86_64-linux-gnu/libz.so.1 libcrypto.so.99`)
	build.Dir = base.ArtifactDirectory
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)

	const loadNative = `import ctypes; native = ctypes.CDLL("./native.so"); `
	runPython := func(boot, value string) string { return "BOOT='" + boot + "' VALUE='" + value + "' python3 server.py" }
	// Debian's Hypercorn predates --max-requests, so this writes a module with the same draw.
	const drawHypercornJitter = `import pathlib, random, sys; os.makedirs("/tmp/hypercorn/asyncio"); sys.path.insert(0, "/tmp"); open("/tmp/hypercorn/__init__.py", "w").close(); ` +
		`pathlib.Path("/tmp/hypercorn/asyncio/run.py").write_text("from random import randint"); import hypercorn.asyncio.run; hypercorn.asyncio.run.randint(0, 9)`
	runNode := func(boot, value string) string {
		return "node -e '" + boot + "; http.createServer(async (_, response) => response.end(String(" + value + "))).listen(8080)'"
	}
	const startWorker = `const worker = new worker_threads.Worker("require(\"crypto\").randomBytes(8); setInterval(() => {}, 1e9)", `
	runWorker := func(value, options string) string {
		return `const worker = new worker_threads.Worker("require(\"worker_threads\").parentPort.postMessage(` + value + `)", { eval: true, ` + options + ` });
			const result = events.once(worker, "message")`
	}
	for name, test := range map[string]struct {
		command string
		// bootReason is empty if the app must be cloned, and value if every wake must yield a new one.
		bootReason, value string
	}{
		"unknown runtime":               {"perl server.pl", `"perl" cannot be cloned: its runtime is not one`, ""},
		"unknown sidecar":               {"perl -e sleep & " + runPython("import random", "random.random()"), `"perl" cannot be cloned`, ""},
		"unknown OpenSSL":               {runPython(`import ctypes, random; ctypes.CDLL("./libcrypto.so.99")`, "random.random()"), "is not OpenSSL", ""},
		"unknown Python layout":         {runPython("import random; del random._inst", "random.random()"), "random module was not found", ""},
		"Python constant seed":          {runPython("import random; random.seed(42)", "random.random()"), "the app seeded", "0.6394267984578837"},
		"Python used constant seed":     {runPython("import random; random.seed(42); random.randbytes(400000)", "random.random()"), "the app seeded", "0.9666234772105508"},
		"Python text seed":              {runPython(`import random; random.seed("a" * 64)`, "random.random()"), "the app seeded", "0.27802844632239254"},
		"Python time seed":              {runPython("import random, time; random.seed(time.time_ns()); random.random()", "random.random()"), "the app seeded", ""},
		"Python seed of gunicorn":       {runPython("import gunicorn.util, random; gunicorn.util.seed()", "random.random()"), "", ""},
		"Python ordinary prefix":        {runPython("import random; prefix = random.getrandbits(64)", "prefix"), "used Python's random module", ""},
		"Python prefix in a worker":     {runPython("import gunicorn.arbiter, random; gunicorn.util.seed(); prefix = random.random()", "prefix"), "used Python's random module", ""},
		"Python exempt modules":         {runPython("import asgiref.sync, gunicorn.arbiter, random; gunicorn.arbiter.random.random()", "random.random()"), "", ""},
		"Python jitter of Hypercorn":    {runPython(drawHypercornJitter, "random.random()"), "", ""},
		"Python subclass":               {runPython(`import random; own = type("Own", (random.Random,), {})()`, "own.random()"), "", ""},
		"Python indirect subclass":      {runPython(`import random; own = type("C", (type("B", (type("A", (random.Random,), {}),), {}),), {})()`, "own.random()"), "", ""},
		"Python base class":             {runPython("import random, _random; own = _random.Random()", "own.random()"), "", ""},
		"Python small random seed":      {runPython("import random; random.seed(os.urandom(1)[0])", "os.urandom(8)"), "the app seeded", ""},
		"Python long seed":              {runPython(`import random; own = random.Random("k" * 2000)`, "os.urandom(8)"), "the app seeded", ""},
		"Python cached gauss":           {runPython("import random; random.gauss(0, 1)", "random.gauss(0, 1)"), "random.gauss", ""},
		"Python consumed gauss":         {runPython("import random; random.gauss(0, 1); random.gauss(0, 1)", "random.gauss(0, 1)"), "used Python's random module", ""},
		"Python tempfile":               {runPython("import tempfile; tempfile.mktemp()", "tempfile.mktemp()"), "", ""},
		"Python prefix":                 {runPython("import uuid; prefix = uuid.uuid4()", "prefix"), `"<string>" called "os.urandom"`, ""},
		"Python pool":                   {runPython("pool = iter(os.getrandom(64).hex(\" \", 8).split())", "next(pool)"), `"os.getrandom"`, ""},
		"Python seed from secrets":      {runPython("import secrets; state = secrets.randbits(64)", "state"), `"os.urandom"`, ""},
		"Python first use in a request": {runPython("import multiprocessing, uuid", "uuid.uuid4()"), "", ""},
		"Python without the preload":    {"CIRRUS_PYTHON_PRELOAD=false " + runPython("", "os.urandom(8)"), "without the preload", ""},
		"Python prefix from OpenSSL":    {runPython("from ssl import RAND_bytes; prefix = RAND_bytes(8)", "prefix"), `"<string>" called "_ssl.RAND_bytes"`, ""},
		"Python prefix from _ssl":       {runPython("import _ssl; prefix = _ssl.RAND_bytes(8)", "prefix"), `"_ssl.RAND_bytes"`, ""},
		"Python OpenSSL in a request":   {runPython("import ssl; ssl.create_default_context()", "ssl.RAND_bytes(8)"), "", ""},
		"Python device in a request":    {runPython("", `open(b"/dev/urandom", "rb").read(8)`), "", ""},
		"Node prefix from a device":     {runNode(`const a = Buffer.alloc(8); fs.readSync(fs.openSync("/dev/urandom"), a)`, `a.toString("hex")`), `"open(/dev/urandom)"`, ""},
		"Node stream of a device":       {runNode(`const a = events.once(fs.createReadStream("/dev/urandom", { end: 7, encoding: "hex" }), "data")`, "await a"), `"open(/dev/urandom)"`, ""},
		"Node handle of a device":       {runNode(`const a = fs.promises.open("/dev/random").then((file) => (global.file = file).read())`, `(await a).buffer.toString("hex", 0, 8)`), `"open(/dev/random)"`, ""},
		"Node device in a request":      {runNode("const a = Buffer.alloc(8)", `fs.readSync(fs.openSync("/dev/urandom"), a) + a.toString("hex")`), "", ""},
		"NumPy":                         {runPython("import numpy.random", "numpy.random.random()"), "numpy/random", ""},
		"Python bson":                   {runPython("import bson; bson.ObjectId()", "str(bson.ObjectId())[8:]"), "bson", ""},
		"Node bson": {`node -e 'const { ObjectId } = require("bson"); new ObjectId();
			http.createServer((_, response) => response.end(new ObjectId().toString().slice(8))).listen(8080)'`, "bson", ""},
		"Node first use in a request":   {runNode(`const { randomUUID } = require("crypto")`, "randomUUID()"), "", ""},
		"Node seed from Math.random":    {runNode("let counter = Math.random()", "counter++"), `"Math.random"`, ""},
		"Node MAC address prefix":       {runNode(`const { mac } = os.networkInterfaces().lo[0]`, "mac"), `"os.networkInterfaces"`, ""},
		"Node MAC address in a request": {runNode(`const { address } = os.networkInterfaces().lo[0]`, "os.networkInterfaces().lo[0].mac"), "", ""},
		"Node pool":                     {runNode(`const a = require("crypto").randomFillSync(Buffer.alloc(64))`, `a.toString("hex")`), `"randomFillSync"`, ""},
		"Node Web Crypto pool":          {runNode(`const a = require("crypto").getRandomValues(new Uint8Array(64))`, "a"), `"getRandomValues"`, ""},
		"Node prefix from an import":    {runNode(`const a = import("node:crypto").then(({ randomUUID }) => randomUUID())`, "await a"), `"randomUUID"`, ""},
		"Node seed in a worker":         {runNode(startWorker+"{ eval: true })", "Math.random()"), `"randomBytes"`, ""},
		"Node untracked worker":         {runNode(startWorker+"{ eval: true, env: {}, execArgv: [] })", "Math.random()"), "without the preload", ""},
		"Node seed in an exited worker": {runNode(runWorker("Math.random()", ""), "await result"), `"Math.random"`, ""},
		"Node untracked exited worker":  {runNode(runWorker("Math.random()", "env: {}, execArgv: []"), "await result"), "without the preload", ""},
		"Node unused exited worker":     {runNode(runWorker("1", ""), "Math.random()"), "", ""},
		"Node seed in a vm context":     {runNode(`const a = vm.runInNewContext("Math.random()")`, "a"), `"Math.random"`, ""},
		"Node seed in a vm function":    {runNode(`const a = vm.compileFunction("return Math.random()", [], { parsingContext: vm.createContext() })()`, "a"), `"Math.random"`, ""},
		"Node vm context of a proxy":    {runNode(`const a = vm.runInNewContext("Math.random()", new Proxy({}, {}))`, "a"), `"vm.createContext"`, ""},
		"Node unused vm context":        {runNode(`const draw = vm.runInNewContext("() => Math.random instanceof Function && Math.random()")`, "draw()"), "", ""},
		"Node without the preload":      {"NODE_OPTIONS= /usr/bin/" + runNode("", "Math.random()"), "without the preload", ""},
		"Go used ChaCha8":               {"./reader-server reader $(./reader-server offset)", "a ChaCha8 generator", ""},
		"Go prefix":                     {"./server prefix", "used crypto/rand", ""},
		"Go prefix in a stripped PIE":   {"./stripped-server prefix", "used crypto/rand", ""},
		"Go prefix with BoringCrypto":   {"./boring-server prefix", "BoringCrypto", ""},
		"Go first use in a request":     {"./stripped-server crypto", "", ""},
		"Go prefix from a device":       {"./stripped-server device-prefix", "/dev/urandom", ""},
		"Go rand.Read":                  {"./server read", "used math/rand", ""},
		"Go ordinary prefix":            {"./stripped-server ordinary-prefix", "used math/rand", ""},
		"Go math/rand in a request":     {"./server ordinary", "", ""},
		"Go source":                     {"./server source", "a source of math/rand", ""},
		"Go used source":                {"./server used-source", "a source of math/rand", ""},
		"Go text after two indexes":     {"./server text", "", ""},
		"Go ChaCha8":                    {"./server chacha8", "a ChaCha8 generator", ""},
		"Go PCG":                        {"./pcg-server pcg", "a PCG generator", ""},
		"Go exited threads":             {"./server threads", "", ""},
		"unused native generators":      {runPython(`import ctypes; ctypes.CDLL("./markupsafe/_speedups.so")`, "os.urandom(8)"), "", ""},
		"unlisted library":              {runPython(loadNative+"native.read_wide_twister()", "native.read_wide_twister()"), `the native library "/app/native.so"`, ""},
		"extracted library": {runPython(`import ctypes, shutil; native = ctypes.CDLL(shutil.copy("native.so", "/tmp")); os.unlink("/tmp/native.so"); native.read_wide_twister()`,
			"native.read_wide_twister()"), `the native library "/tmp/native.so`, ""},
		"old SQLite":        {runPython(`import ctypes; sqlite = ctypes.CDLL("./libsqlite3.so.0"); sqlite.draw_value()`, "sqlite.draw_value()"), "SQLite before 3.40", ""},
		"unused old SQLite": {runPython(`import ctypes; sqlite = ctypes.CDLL("./libsqlite3.so.0")`, "sqlite.draw_value()"), "", ""},
		"libc rand":         {runPython(loadNative+"native.seed_rand()", "native.rand()"), "rand or random of the C library", ""},
		"libc drand48":      {runPython(loadNative+"native.seed_rand48()", "native.lrand48()"), "drand48 of the C library", ""},
		"std::mt19937":      {runPython(loadNative+"native.seed_twister()", "native.read_twister()"), "std::mt19937", ""},
		"import of rand_r":  {runPython(`import ctypes; native = ctypes.CDLL("./reentrant.so")`, "native.draw_value()"), "imports rand_r", ""},
		"Rust in Python":    {runPython(`import ctypes; rust = ctypes.CDLL("./extension.node"); rust.draw_value()`, "rust.draw_value()"), "has Rust code", ""},
		"Rust in Node": {`node -e 'const drawValue = require("./extension.node"); drawValue();
			http.createServer((_, response) => response.end(String(drawValue()))).listen(8080)'`, "has Rust code", ""},
		"known Rust extension":     {runPython("import random, cryptography.hazmat.bindings._rust", "random.random()"), "", ""},
		"Ruby":                     {"ruby server.rb", `"ruby" cannot be cloned`, ""},
		"Java Random":              {"java Server unseeded", "java/util/Random", ""},
		"Java seeded Random":       {"java Server seeded", "java/util/Random", "-1170105035"},
		"Java seeded SHA1PRNG":     {"java Server sha1", "SHA1PRNG", "-720715128"},
		"Java unreachable Random":  {"java Server garbage", "", ""},
		"Java Random on a stack":   {"java Server local", "java/util/Random", ""},
		"Java RandomGenerator":     {"java Server default", "L32X64MixRandom", ""},
		"Java other provider":      {"java Server provider", "Server$CounterProvider", ""},
		"Java prefix":              {"java Server prefix", "used SecureRandom", ""},
		"Java DRBG prefix":         {"java Server drbg", "used SecureRandom", ""},
		"Java generateSeed":        {"java Server generateSeed", "used SecureRandom", ""},
		"Java getSeed":             {"java Server getSeed", "used SecureRandom", ""},
		"Java DRBG seed":           {"java Server DRBG", "used SecureRandom", ""},
		"Java SHA1PRNG seed":       {"java Server SHA1PRNG", "used SecureRandom", ""},
		"Java blocking seed":       {"java Server NativePRNGBlocking", "used SecureRandom", ""},
		"Java seed with -Xint":     {"java -Xint Server generateSeed", "-Xint", ""},
		"Java unused SecureRandom": {"java Server secure", "", ""},
		"Java Math.random prefix":  {"java Server mathPrefix", "used a java/util/Random", ""},
		"Java Random prefix":       {"java Server randomPrefix", "used a java/util/Random", ""},
		"Java splittable prefix":   {"java Server splittablePrefix", "used a java/util/SplittableRandom", ""},
		"Java thread-local prefix": {"java Server threadLocalPrefix", "ThreadLocalRandom", ""},
		"Java prefix with -Xint":   {"java -Xint Server mathPrefix", "-Xint", ""},
		"Java fixed-rate Timer":    {"java Server timer", "missed ticks", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := base
			spec.Command, spec.StartMode = []string{"sh", "-c", test.command}, driver.StartAuto
			built := buildSnapshot(t, d, spec)
			decision := built.Snapshot.GetStartDecision()
			require.Equal(t, test.bootReason != "", decision.Mode == driver.StartBoot, decision.Reason)
			require.Contains(t, decision.Reason, test.bootReason)
			first, _ := wakeApp(t, d, built)
			second, _ := wakeApp(t, d, built)
			if test.value == "" {
				require.NotEqual(t, first, second)
			} else {
				require.Equal(t, []string{test.value, test.value}, []string{first, second})
			}
		})
	}
	t.Run("forced clone discards the buffer of Go's rand.Read", func(t *testing.T) {
		t.Parallel()
		spec := base
		spec.Command, spec.StartMode = []string{"./server", "read"}, driver.StartClone
		built := buildSnapshot(t, d, spec)
		first, _ := wakeApp(t, d, built)
		second, _ := wakeApp(t, d, built)
		require.NotEqual(t, first, second)
	})
}

func TestVirtualThreadsAreReseededOrSelectBoot(t *testing.T) {
	programs := filepath.Join(os.Getenv("CIRRUS_TOOLS"), "openjdk/lib/jvm/bin")
	if _, err := os.Stat(programs); err != nil {
		t.Skip("needs Java 21 from scripts/setup-test-dependencies, and CIRRUS_TOOLS from scripts/environment")
	}
	d, spec := startDriver(t), prepareApp(t, app{directory: "virtual"})
	build := exec.Command("sh", "-ec", `"$0/javac" Server.java; "$0/jlink" --add-modules jdk.httpserver --output runtime`, programs)
	build.Dir = spec.ArtifactDirectory
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for variant, isReseeded := range map[string]bool{"thread": true, "local": false} {
		spec.Command, spec.StartMode = []string{"runtime/bin/java", "Server", variant}, driver.StartAuto
		built := buildSnapshot(t, d, spec)
		// In both variants, the thread draws a value during boot.
		require.Equal(t, driver.StartBoot, built.Snapshot.GetStartDecision().Mode, variant)
		if isReseeded {
			spec.StartMode = driver.StartClone
			built = buildSnapshot(t, d, spec)
		}
		first, _ := wakeApp(t, d, built)
		second, _ := wakeApp(t, d, built)
		require.NotEqual(t, first, second)
	}
}

func TestGeneratorInTheAppsOwnCodeRepeatsNoValue(t *testing.T) {
	d := startDriver(t)
	for _, seed := range []string{"time.time_ns()", `int.from_bytes(open("/dev/urandom", "rb").read(8), "big")`} {
		spec := prepareApp(t, app{directory: "hazards", command: "python3 server.py"})
		spec.StartMode = driver.StartAuto
		spec.Environment = append(spec.Environment, "BOOT=import itertools, time; counter = itertools.count("+seed+")", "VALUE=next(counter)")
		built := buildSnapshot(t, d, spec)
		first, _ := wakeApp(t, d, built)
		var violation error
		if second, _ := wakeApp(t, d, built); first == second {
			violation = fmt.Errorf("two instances returned %s", first)
		}
		knownbug.Expect(t, "clones repeat the values of an unrecognized generator with the seed "+seed, violation)
	}
}

// An audit hook would run bytecode in each call of id, where the interpreter can switch threads.
func TestPythonPreloadKeepsNativeIterationAtomic(t *testing.T) {
	const boot = `
import threading
sessions = dict.fromkeys(range(200_000))
def iterate_during_writes():
    stop_event = threading.Event()
    def add_sessions():
        while not stop_event.wait(0.001):
            sessions[len(sessions)] = None
    threading.Thread(target=add_sessions).start()
    try:
        for _ in range(20):
            set(map(id, sessions.values()))
    except RuntimeError as error:
        return error
    finally:
        stop_event.set()
    return "atomic"`
	d, spec := startDriver(t), prepareApp(t, app{directory: "hazards", command: "python3 server.py"})
	spec.StartMode = driver.StartAuto
	spec.Environment = append(spec.Environment, "BOOT="+boot, "VALUE=iterate_during_writes()")
	body, _ := wakeApp(t, d, buildSnapshot(t, d, spec))
	require.Equal(t, "atomic", body)
}

func TestPythonPreloadIsTransparent(t *testing.T) {
	d, spec := startDriver(t), prepareApp(t, app{directory: "hazards", command: ".venv/bin/python server.py"})
	output, err := exec.Command("/usr/bin/python3", "-m", "venv", "--without-pip", filepath.Join(spec.ArtifactDirectory, ".venv")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, os.WriteFile(filepath.Join(spec.ArtifactDirectory, "sitecustomize.py"), []byte("owner = 'app'"), 0o644))
	spec.StartMode = driver.StartAuto
	spec.Environment = append(spec.Environment, "PYTHONPATH=/app", "BOOT=import pickle, sitecustomize, sys; source = type('Source', (), {'read': os.urandom})()",
		"VALUE=sitecustomize.owner, sys.path[:2], len(source.read(3)), pickle.loads(pickle.dumps(os.urandom)) is os.urandom")
	built := buildSnapshot(t, d, spec)
	require.Equal(t, driver.StartClone, built.Snapshot.GetStartDecision().Mode)
	body, _ := wakeApp(t, d, built)
	require.Equal(t, "('app', ['/app', '/app'], 3, True)", body)
}
