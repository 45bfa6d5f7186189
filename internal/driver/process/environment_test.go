//go:build linux

package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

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
