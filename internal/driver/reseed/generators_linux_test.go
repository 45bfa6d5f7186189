package reseed_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func prepareGeneratorsApp(t *testing.T) driver.BuildSpec {
	spec := prepareApp(t, app{directory: "generators"})
	build := exec.Command("sh", "-ec", `javac Server.java; cp /usr/lib/x86_64-linux-gnu/libz.so.1 libcrypto.so.99
		CGO_ENABLED=0 go build -o server gosource/main.go
		CGO_ENABLED=0 go build -buildmode=pie -ldflags=-s -o stripped-server gosource/main.go`)
	build.Dir = spec.ArtifactDirectory
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return spec
}

func formatPythonCommand(boot, value string) string {
	return "BOOT='" + boot + "' VALUE='" + value + "' python3 server.py"
}

func formatNodeCommand(boot, value string) string {
	return "node -e '" + boot + "; http.createServer(async (_, response) => response.end(String(" + value + "))).listen(8080)'"
}

func TestClonesReseedOnlyTheRuntimesGenerators(t *testing.T) {
	d, base := startDriver(t), prepareGeneratorsApp(t)
	for name, test := range map[string]struct {
		// hazard is part of the start decision's reason. value is empty if every wake must yield a new one.
		command, hazard, value string
	}{
		"unknown OpenSSL":           {formatPythonCommand(`import ctypes, random; ctypes.CDLL("./libcrypto.so.99")`, "random.random()"), "is not OpenSSL", ""},
		"unknown Python layout":     {formatPythonCommand("import random; del random._inst", "os.urandom(8)"), "random module was not found", ""},
		"Python constant seed":      {formatPythonCommand("import random; random.seed(42)", "random.random()"), "", "0.6394267984578837"},
		"Python used constant seed": {formatPythonCommand("import random; random.seed(42); random.randbytes(400000)", "random.random()"), "", "0.9666234772105508"},
		"Python text seed":          {formatPythonCommand(`import random; random.seed("a" * 64)`, "random.random()"), "", "0.27802844632239254"},
		"Python seed of gunicorn":   {formatPythonCommand("import gunicorn.util, random; gunicorn.util.seed()", "random.random()"), "", ""},
		"Python used generator":     {formatPythonCommand("import random; random.random()", "random.random()"), "", ""},
		"Python subclass":           {formatPythonCommand(`import random; own = type("Own", (random.Random,), {})()`, "own.random()"), "", ""},
		"Python indirect subclass": {
			formatPythonCommand(`import random; own = type("C", (type("B", (type("A", (random.Random,), {}),), {}),), {})()`, "own.random()"), "", "",
		},
		"Python base class":             {formatPythonCommand("import random, _random; own = _random.Random()", "own.random()"), "", ""},
		"Python tempfile":               {formatPythonCommand("import tempfile; tempfile.mktemp()", "tempfile.mktemp()"), "", ""},
		"Python uuid":                   {formatPythonCommand("import multiprocessing, uuid", "uuid.uuid4()"), "", ""},
		"Python OpenSSL":                {formatPythonCommand("import ssl; ssl.create_default_context()", "ssl.RAND_bytes(8)"), "", ""},
		"Python device":                 {formatPythonCommand("", `open(b"/dev/urandom", "rb").read(8)`), "", ""},
		"Node device":                   {formatNodeCommand("const a = Buffer.alloc(8)", `fs.readSync(fs.openSync("/dev/urandom"), a) + a.toString("hex")`), "", ""},
		"Node randomUUID":               {formatNodeCommand(`const { randomUUID } = require("crypto")`, "randomUUID()"), "", ""},
		"Node MAC address in a request": {formatNodeCommand("os.networkInterfaces()", "os.networkInterfaces().lo[0].mac"), "", ""},
		"Node exited worker":            {formatNodeCommand(`new worker_threads.Worker("1", { eval: true })`, "Math.random()"), "", ""},
		"Node unused vm context":        {formatNodeCommand(`const draw = vm.runInNewContext("() => Math.random()")`, "draw()"), "", ""},
		"Node without the preload":      {"NODE_OPTIONS= /usr/bin/" + formatNodeCommand("", "Math.random()"), "", ""},
		"Go crypto/rand":                {"./stripped-server crypto", "", ""},
		"Go math/rand":                  {"./server ordinary", "", ""},
		"Go buffer of rand.Read":        {"./server read", "", ""},
		"Go exited threads":             {"./server threads", "", ""},
		"Java seeded Random":            {"java Server seeded", "", "-1170105035"},
		"Java Math.random":              {"java Server garbage", "", ""},
		"Java unused SecureRandom":      {"java Server secure", "", ""},
		"Java fixed-rate Timer":         {"java Server timer", "missed ticks", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := base
			spec.Command = []string{"sh", "-c", test.command}
			built := buildSnapshot(t, d, spec)
			reason := built.Snapshot.GetStartDecision().Reason
			require.Equal(t, test.hazard != "", strings.Contains(reason, "although"), reason)
			require.Contains(t, reason, test.hazard)
			first, _ := wakeApp(t, d, built)
			second, _ := wakeApp(t, d, built)
			if test.value == "" {
				require.NotEqual(t, first, second)
			} else {
				require.Equal(t, []string{test.value, test.value}, []string{first, second})
			}
		})
	}
}

func TestVirtualThreadsAreReseeded(t *testing.T) {
	programs := filepath.Join(os.Getenv("CIRRUS_TOOLS"), "openjdk/lib/jvm/bin")
	if _, err := os.Stat(programs); err != nil {
		t.Skip("needs Java 21 from scripts/setup-test-dependencies, and CIRRUS_TOOLS from scripts/environment")
	}
	d, spec := startDriver(t), prepareApp(t, app{directory: "virtual", command: "runtime/bin/java Server"})
	build := exec.Command("sh", "-ec", `"$0/javac" Server.java; "$0/jlink" --add-modules jdk.httpserver --output runtime`, programs)
	build.Dir = spec.ArtifactDirectory
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	built := buildSnapshot(t, d, spec)
	first, _ := wakeApp(t, d, built)
	second, _ := wakeApp(t, d, built)
	require.NotEqual(t, first, second)
}

// No restore can replace a value that the boot derived. The clones show that the test can fail.
func TestGeneratorInTheAppsOwnCodeRepeatsNoValue(t *testing.T) {
	d, base := startDriver(t), prepareGeneratorsApp(t)
	for name, command := range map[string]string{
		"Python time":   formatPythonCommand("import itertools, time; counter = itertools.count(time.time_ns())", "next(counter)"),
		"Python device": formatPythonCommand(`prefix = open("/dev/urandom", "rb").read(8)`, "prefix"),
		"Node":          formatNodeCommand("let counter = Math.random()", "counter++"),
		"Go":            "./server prefix",
		"Java":          "java Server prefix",
	} {
		for _, mode := range []driver.StartMode{driver.StartAuto, driver.StartClone} {
			t.Run(name+" "+string(mode), func(t *testing.T) {
				t.Parallel()
				spec := base
				spec.Command, spec.StartMode = []string{"sh", "-c", command}, mode
				built := buildSnapshot(t, d, spec)
				first, _ := wakeApp(t, d, built)
				second, _ := wakeApp(t, d, built)
				require.Equal(t, mode == driver.StartClone, first == second, "%s, %s", first, second)
			})
		}
	}
}
