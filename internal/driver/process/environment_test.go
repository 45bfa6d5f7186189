//go:build linux

package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// writeArtifact returns a directory with files, by name. It skips t if the machine lacks executable.
func writeArtifact(t *testing.T, executable string, files map[string]string) string {
	t.Helper()
	if _, err := exec.LookPath(executable); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	for name, contents := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o644))
	}
	return directory
}

func TestAppIsAnOrdinaryUserThatOwnsItsFiles(t *testing.T) {
	d := startDriver(t, Config{})
	restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{}))
	require.Contains(t, callApp(t, restored, "/shell", "id"), "uid=1000(app) gid=1000(app)")
	require.Equal(t, "app", callApp(t, restored, "/shell", "echo changed >> data/file && stat -c %U /app probe data/file /tmp | sort -u"))
}

func TestNginxStartsWithItsDefaultPaths(t *testing.T) {
	directory := writeArtifact(t, "/usr/sbin/nginx", map[string]string{
		"nginx.conf": "daemon off; events {} http { include /etc/nginx/mime.types; server { listen 8080; root /app; } }",
		"index.html": "served",
	})
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"nginx", "-c", "/app/nginx.conf"}})
	require.Equal(t, "served", callApp(t, restoreSnapshot(t, d, spec), "/", ""))
}

func TestAppSeesItsLimitsAsTheMachineSize(t *testing.T) {
	d := startDriver(t, Config{})
	for _, limits := range []driver.Limits{defaultLimits, {MemoryBytes: 300 << 20, CPUMillicores: 500}, {MemoryBytes: 1 << 30, CPUMillicores: 64000}} {
		restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{Limits: limits}))
		cpuCount := min((limits.CPUMillicores+999)/1000, runtime.NumCPU())
		for script, expected := range map[string]any{
			"nproc":                            cpuCount,
			"getconf _NPROCESSORS_ONLN":        cpuCount,
			"grep -c ^processor /proc/cpuinfo": cpuCount,
			"python3 -c 'import os; print(max(os.cpu_count(), len(os.sched_getaffinity(0))))'": cpuCount,
			"node -p 'os.cpus().length + \" \" + os.totalmem()'":                               fmt.Sprint(cpuCount, limits.MemoryBytes),
			"getconf _PHYS_PAGES":                                         limits.MemoryBytes / 4096,
			"cat /sys/fs/cgroup/memory.max":                               limits.MemoryBytes,
			"touch /sys/file /proc/meminfo 2>&1 | grep -c 'cannot touch'": 2,
		} {
			assert.Equal(t, fmt.Sprint(expected), callApp(t, restored, "/shell", script), script)
		}
	}
}

func TestExitStatusIsNotMistakenForSignal(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	for _, test := range []struct{ path, argument, expected string }{
		{"/exit", "155", "the app exited with status 155"},
		{"/shell", "kill -KILL $PPID", "the app was killed by SIGKILL"},
		{"/exit", "137", "the app exited with status 137"},
	} {
		restored := restoreSnapshot(t, d, spec)
		_, err := fetchBody(restored, test.path, test.argument)
		require.Error(t, err)
		require.EqualError(t, waitForExit(t, restored), test.expected)
	}
}
