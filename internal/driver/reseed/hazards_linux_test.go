package reseed_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestOnlyKnownSafeAppsAreCloned(t *testing.T) {
	d, base := startDriver(t), prepareApp(t, app{directory: "hazards"})
	build := exec.Command("sh", "-ec", `npm ci --no-audit --no-fund --prefer-offline; javac Server.java
		CGO_ENABLED=0 go build -o server gosource/main.go
		CGO_ENABLED=0 go build -ldflags=-s -o pcg-server gosource/main.go gosource/pcg.go
		g++ -shared -fPIC -o native.so native.cc; g++ -shared -fPIC -DREENTRANT -o reentrant.so native.cc
		(cd extension; cargo build --offline --quiet; mv target/debug/libextension.so ../extension.node; rm -r target)
		cp /usr/lib/x86_64-linux-gnu/libz.so.1 libcrypto.so.99`)
	build.Dir = base.ArtifactDirectory
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)

	const loadNative = `import ctypes; native = ctypes.CDLL("./native.so"); `
	runPython := func(boot, value string) string { return "BOOT='" + boot + "' VALUE='" + value + "' python3 server.py" }
	for name, test := range map[string]struct {
		command string
		// bootReason is empty if the app must be cloned, and value if every wake must yield a new one.
		bootReason, value string
	}{
		"unknown runtime":           {"perl server.pl", `"perl" cannot be cloned: its runtime is not one`, ""},
		"unknown sidecar":           {"perl -e sleep & " + runPython("import random", "random.random()"), `"perl" cannot be cloned`, ""},
		"unknown OpenSSL":           {runPython(`import ctypes, random; ctypes.CDLL("./libcrypto.so.99")`, "random.random()"), "is not OpenSSL", ""},
		"unknown Python layout":     {runPython("import random; del random._inst", "random.random()"), "random module was not found", ""},
		"Python constant seed":      {runPython("import random; random.seed(42)", "random.random()"), "", "0.6394267984578837"},
		"Python used constant seed": {runPython("import random; random.seed(42); random.randbytes(400000)", "random.random()"), "", "0.9666234772105508"},
		"Python text seed":          {runPython(`import random; random.seed("a" * 64)`, "random.random()"), "the app seeded", "0.27802844632239254"},
		"Python time seed":          {runPython("import random, time; random.seed(time.time_ns()); random.random()", "random.random()"), "the app seeded", ""},
		"Python seed of gunicorn":   {runPython("import random; random.seed(os.urandom(64)); random.random()", "random.random()"), "", ""},
		"Python subclass":           {runPython(`import random; own = type("Own", (random.Random,), {})()`, "own.random()"), "", ""},
		"Python tempfile":           {runPython("import tempfile; tempfile.mktemp()", "tempfile.mktemp()"), "", ""},
		"NumPy":                     {runPython("import numpy.random", "numpy.random.random()"), "numpy/random", ""},
		"Python bson":               {runPython("import bson; bson.ObjectId()", "str(bson.ObjectId())[8:]"), "bson", ""},
		"Node bson": {`node -e 'const { ObjectId } = require("bson"); new ObjectId();
			http.createServer((_, response) => response.end(new ObjectId().toString().slice(8))).listen(8080)'`, "bson", ""},
		"Go source":                {"./server source", "a source of math/rand", ""},
		"Go ChaCha8":               {"./server chacha8", "a ChaCha8 generator", ""},
		"Go PCG":                   {"./pcg-server pcg", "a PCG generator", ""},
		"Go exited threads":        {"./server threads", "", ""},
		"unused native generators": {runPython(loadNative, "os.urandom(8)"), "", ""},
		"libc rand":                {runPython(loadNative+"native.seed_rand()", "native.rand()"), "rand or random of the C library", ""},
		"libc drand48":             {runPython(loadNative+"native.seed_rand48()", "native.lrand48()"), "drand48 of the C library", ""},
		"std::mt19937":             {runPython(loadNative+"native.seed_twister()", "native.read_twister()"), "std::mt19937", ""},
		"import of rand_r":         {runPython(`import ctypes; native = ctypes.CDLL("./reentrant.so")`, "native.draw_value()"), "imports rand_r", ""},
		"Rust in Python":           {runPython(`import ctypes; rust = ctypes.CDLL("./extension.node"); rust.draw_value()`, "rust.draw_value()"), "has Rust code", ""},
		"Rust in Node": {`node -e 'const drawValue = require("./extension.node"); drawValue();
			http.createServer((_, response) => response.end(String(drawValue()))).listen(8080)'`, "has Rust code", ""},
		"known Rust extension":    {runPython("import random, cryptography.hazmat.bindings._rust", "random.random()"), "", ""},
		"Ruby":                    {"ruby server.rb", `"ruby" cannot be cloned`, ""},
		"Java Random":             {"java Server unseeded", "java/util/Random", ""},
		"Java seeded Random":      {"java Server seeded", "java/util/Random", "-1170105035"},
		"Java seeded SHA1PRNG":    {"java Server sha1", "SHA1PRNG", "-720715128"},
		"Java unreachable Random": {"java Server garbage", "", ""},
		"Java fixed-rate Timer":   {"java Server timer", "missed ticks", ""},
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
}
