//go:build linux

package process

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// artifactVariable passes the built probe app to child test processes.
	artifactVariable = "CIRRUS_TEST_PROBE_ARTIFACT"
	testTimeout      = time.Minute
	pollInterval     = 5 * time.Millisecond
)

func TestMain(m *testing.M) {
	if os.Getenv(artifactVariable) == "" {
		directory, err := buildProbeArtifact()
		defer os.RemoveAll(directory)
		if err != nil {
			panic(err)
		}
	}
	m.Run()
}

func buildProbeArtifact() (string, error) {
	directory, err := os.MkdirTemp("/tmp", "cirrus-probe-") // reachable by TestUnprivilegedHost
	if err != nil {
		return "", err
	}
	const script = `CGO_ENABLED=0 go build -o "$0/probe" ./testdata/probe && cd "$0" &&
		mkdir data replaced && echo original > data/file && touch deleted replaced/old && chmod -R a+rX .`
	if output, err := exec.Command("sh", "-c", script, directory).CombinedOutput(); err != nil {
		return directory, fmt.Errorf("build the probe app: %w: %s", err, output)
	}
	return directory, os.Setenv(artifactVariable, directory)
}

func startDriver(t testing.TB, config Config) *Driver {
	t.Helper()
	if testing.Short() {
		t.Skip("not in the -short tier")
	}
	if config.StateDirectory == "" {
		config.StateDirectory = t.TempDir()
	}
	config.AllowPartialIsolation, config.ArtifactReader = true, plainReader{}
	d, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

// completeSpec selects the probe app and driver.StartClone where spec names no other.
func completeSpec(t testing.TB, spec driver.BuildSpec) driver.BuildSpec {
	spec.StartMode = cmp.Or(spec.StartMode, driver.StartClone)
	spec.OutputPath = filepath.Join(t.TempDir(), "snapshot")
	if spec.ArtifactDirectory == "" {
		spec.ArtifactDirectory = os.Getenv(artifactVariable)
	}
	if spec.Command == nil {
		spec.Command = []string{"./probe"}
	}
	return spec
}

func buildSnapshot(t testing.TB, d *Driver, spec driver.BuildSpec) driver.RestoreSpec {
	t.Helper()
	spec = completeSpec(t, spec)
	require.NoError(t, d.BuildSnapshot(t.Context(), spec))
	opened, err := d.OpenSnapshot(spec.OutputPath, spec.EncryptionKey)
	require.NoError(t, err)
	return driver.RestoreSpec{Snapshot: opened, SnapshotPath: spec.OutputPath, ArtifactDirectory: spec.ArtifactDirectory, Limits: spec.Limits}
}

func restoreSnapshot(t testing.TB, d *Driver, spec driver.RestoreSpec) driver.Instance {
	t.Helper()
	restored, err := d.Restore(t.Context(), spec)
	require.NoError(t, err)
	return restored
}

func fetchBody(target driver.Instance, path, argument string) (string, error) {
	socket, err := target.Connect()
	if err != nil {
		return "", err
	}
	connection := os.NewFile(uintptr(socket), "app")
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		return "", err
	}
	fmt.Fprintf(connection, "GET %s?argument=%s HTTP/1.1\r\nHost: test\r\n\r\n", path, url.QueryEscape(argument))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return "", err
	}
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func callApp(t testing.TB, target driver.Instance, path, argument string) string {
	t.Helper()
	body, err := fetchBody(target, path, argument)
	if err != nil {
		t.Fatalf("GET %s: %v; exit: %v", path, err, waitForExit(t, target))
	}
	return body
}

func waitForExit(t testing.TB, target driver.Instance) error {
	t.Helper()
	select {
	case <-target.Exited():
	case <-time.After(testTimeout):
		t.Fatal("the instance did not exit")
	}
	return target.ExitError()
}

// wakeOnce restores spec, sends one request and stops the instance.
func wakeOnce(d *Driver, spec driver.RestoreSpec) (body string, latency time.Duration, err error) {
	start := time.Now()
	restored, err := d.Restore(context.Background(), spec)
	if err != nil {
		return "", 0, err
	}
	body, err = fetchBody(restored, "/", "")
	latency = time.Since(start)
	restored.Stop(driver.DefaultGracePeriod)
	<-restored.Exited()
	if restored.ExitError() != nil {
		err = restored.ExitError()
	}
	return body, latency, err
}

func listDescendants(pid int) (descendants []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, path := range paths {
		contents, _ := os.ReadFile(path)
		for _, field := range strings.Fields(string(contents)) {
			child, _ := strconv.Atoi(field)
			descendants = append(append(descendants, child), listDescendants(child)...)
		}
	}
	return descendants
}

// listOwnDescriptors returns the number and target of each descriptor, except the one that reads the list.
func listOwnDescriptors(t require.TestingT) (descriptors []string) {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, entry := range entries {
		if target, err := os.Readlink("/proc/self/fd/" + entry.Name()); err == nil {
			descriptors = append(descriptors, entry.Name()+" "+target)
		}
	}
	return descriptors
}
