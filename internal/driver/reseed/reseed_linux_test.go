package reseed_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/process"
	"cirrus.example/cirrus/internal/driver/reseed"
)

// runtimeVariable names the installation directory of another version of a
// runtime, whose bin directory the apps then search first.
const runtimeVariable = "CIRRUS_TEST_RUNTIME"

// app is a server in testdata that uses each generator during boot and for each request.
type app struct {
	name, directory, command string
	// unsafeGenerators repeat unless they are reseeded, which shows that the test can fail.
	unsafeGenerators string
}

const unsafeJavaGenerators = "Math.random StrictMath.random ThreadLocalRandom newThread SplittableRandom RandomGenerator shuffle " +
	"UUID DRBG SHA1PRNG newDRBG newSHA1PRNG"

var apps = []app{
	{"go", "go", "./server", "thread"},
	{"node", "node", "node server.js", "Math.random bootContext newContext randomBytes randomInt randomUUID webUUID getRandomValues ecdh tls " +
		"worker.Math.random worker.newContext worker.randomBytes worker.randomInt worker.randomUUID worker.tls"},
	{"python", "python", "python3 server.py", "random sqlite RAND_bytes tls child.random child.tls"},
	{"java", "java", "java Server.java", unsafeJavaGenerators},
	{"java collecting", "java", "java -XX:+UseSerialGC Server.java collect", unsafeJavaGenerators},
	{"java compact headers", "java", "java -XX:+IgnoreUnrecognizedVMOptions -XX:+UseCompactObjectHeaders Server.java", unsafeJavaGenerators},
	{"java wide pointers", "java", "java -XX:+UseParallelGC -XX:-UseCompressedOops -XX:-UseCompressedClassPointers Server.java", unsafeJavaGenerators},
}

func TestRestoresRepeatNoRandomValue(t *testing.T) {
	d := startDriver(t)
	for _, app := range apps {
		t.Run(app.name, func(t *testing.T) {
			t.Parallel()
			spec := prepareApp(t, app)
			require.Empty(t, listRepeatingGenerators(t, d, buildSnapshot(t, d, spec)))

			spec.Environment = append(spec.Environment, reseed.DisablingVariable)
			require.Subset(t, listRepeatingGenerators(t, d, buildSnapshot(t, d, spec)), strings.Fields(app.unsafeGenerators))
		})
	}
}

func TestGeneratorsFirstUsedAfterBootRepeatNoValue(t *testing.T) {
	d := startDriver(t)
	for _, app := range apps {
		if app.name != app.directory {
			continue
		}
		for firstUse, warmupPaths := range map[string][]string{"warm-up": {"/", "/"}, "restore": nil} {
			t.Run(app.name+" "+firstUse, func(t *testing.T) {
				t.Parallel()
				spec := prepareApp(t, app)
				spec.Environment, spec.WarmupPaths = append(spec.Environment, "SKIP_BOOT_VALUES=1"), warmupPaths
				require.Empty(t, listRepeatingGenerators(t, d, buildSnapshot(t, d, spec)))
			})
		}
	}
}

func TestUnsupportedRuntimeFailsTheBuild(t *testing.T) {
	spec := prepareApp(t, app{directory: "java", command: "java -XX:+UseZGC Server.java"})
	spec.OutputPath = filepath.Join(t.TempDir(), "snapshot")
	err := startDriver(t).BuildSnapshot(t.Context(), spec)
	require.ErrorAs(t, err, new(*driver.BuildError))
	require.ErrorContains(t, err, "-XX:+UseZGC is not supported")
}

func startDriver(t testing.TB) *process.Driver {
	if testing.Short() {
		t.Skip("not in the -short tier")
	}
	d, err := process.New(process.Config{StateDirectory: t.TempDir(), AllowPartialIsolation: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

func prepareApp(t testing.TB, app app) driver.BuildSpec {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", app.directory))))
	runCommand := func(arguments ...string) {
		output, err := exec.Command("env", arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	if app.directory == "go" {
		runCommand("CGO_ENABLED=0", "go", "build", "-C", directory, "-ldflags=-s -w", "-o", "server", "main.go")
	} else if runtime := os.Getenv(runtimeVariable); runtime != "" {
		runCommand("cp", "-a", runtime, filepath.Join(directory, "runtime"))
	}
	environment := []string{"PATH=/app/runtime/bin:/usr/bin", "JAVA_TOOL_OPTIONS=--add-opens=java.base/sun.security.provider=ALL-UNNAMED"}
	return driver.BuildSpec{ArtifactDirectory: directory, Command: strings.Fields(app.command), Environment: environment, StartMode: driver.StartClone}
}

func buildSnapshot(t testing.TB, d *process.Driver, spec driver.BuildSpec) driver.RestoreSpec {
	spec.OutputPath = filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, d.BuildSnapshot(t.Context(), spec))
	snapshot, err := d.OpenSnapshot(spec.OutputPath, spec.EncryptionKey)
	require.NoError(t, err)
	return driver.RestoreSpec{Snapshot: snapshot, SnapshotPath: spec.OutputPath, ArtifactDirectory: spec.ArtifactDirectory}
}

// wakeApp restores an instance, returns its first response and the time until then, and stops it.
func wakeApp(t testing.TB, d *process.Driver, spec driver.RestoreSpec) (body string, latency time.Duration) {
	start := time.Now()
	instance, err := d.Restore(t.Context(), spec)
	require.NoError(t, err)
	defer func() {
		instance.Stop(0)
		<-instance.Exited()
	}()
	socket, err := instance.Connect()
	require.NoError(t, err)
	connection := os.NewFile(uintptr(socket), "app")
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprint(connection, "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NotEmpty(t, content)
	return string(content), time.Since(start)
}

// listRepeatingGenerators returns the generators that yield a value which any
// generator already yielded in any restore. It requires that those which the app
// seeded itself do repeat.
func listRepeatingGenerators(t *testing.T, d *process.Driver, spec driver.RestoreSpec) (names []string) {
	const restoreCount = 8
	isSeen := map[string]bool{}
	for restore := range restoreCount {
		body, _ := wakeApp(t, d, spec)
		for line := range strings.Lines(body) {
			name, value, _ := strings.Cut(line, " ")
			if strings.HasSuffix(name, "seeded") {
				require.True(t, restore == 0 || isSeen[value], "generator %s lost its seed", name)
			} else if isSeen[value] {
				names = append(names, name)
			}
			isSeen[value] = true
		}
	}
	return names
}
