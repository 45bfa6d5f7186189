package e2e

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

func TestRevisionContents(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"preview ends with the traffic":   testPreviewEndsWithTraffic,
		"secret changes survive rollback": testSecretChangesSurviveRollback,
		"keys deleted from cirrus.toml":   testDeletedFileKeysAreRemoved,
		"credential files are not served": testCredentialFilesAreNotServed,
		"longest path":                    testLongestPathIsServed,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster)
		})
	}
}

func testPreviewEndsWithTraffic(t *testing.T, cluster *harness.Cluster) {
	cluster.DeployTestApp(t, "site")
	for _, step := range []struct{ command, expected string }{
		{"update site --no-traffic", "r1 r2"},
		{"traffic site r1=50 r2=50", "r1 r2"},
		{"traffic site r2=100", "r2"},
		{"rollback site", "r1"},
		{"update site", "r3"},
		{"preview site r1", "r1 r3"},
		{"preview site r1 --disable", "r3"},
	} {
		cluster.RunCommand(t, strings.Fields(step.command)...)
		listing := cluster.RunCommand(t, "revisions", "site")
		for _, revision := range []string{"r1", "r2", "r3"} {
			isEnabled := strings.Contains(step.expected, revision)
			expectedStatus := map[bool]int{true: http.StatusOK, false: http.StatusNotFound}[isEnabled]
			require.Equal(t, expectedStatus, cluster.Get(t, revision+"--site", "/").Status, "%s after %s", revision, step.command)
			require.Equal(t, isEnabled, strings.Contains(listing, revision+"--site"), listing)
		}
	}
}

func testSecretChangesSurviveRollback(t *testing.T, cluster *harness.Cluster) {
	requireSecrets := func(expected ...string) {
		t.Helper()
		require.Equal(t, expected, filterLines(cluster.GetAppInfo(t, "rotated").Environment, "KEY_"))
	}
	cluster.DeployTestApp(t, "rotated", "--secret", "KEY_A=old", "--secret", "KEY_B=revoked", "--secret", "KEY_C=constant")
	cluster.RunCommand(t, "update", "rotated", "--secret", "KEY_A=new", "--unset-env", "KEY_B", "--secret", "KEY_C=constant")
	output, err := cluster.NewCommand("rollback", "rotated").CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), "secrets KEY_A, KEY_B;")
	requireSecrets("KEY_A=old", "KEY_B=revoked", "KEY_C=constant")
	cluster.DeployTestApp(t, "rotated")
	requireSecrets("KEY_A=new", "KEY_C=constant")

	// A preview's secret reaches later revisions only after the preview has had traffic.
	cluster.RunCommand(t, "update", "rotated", "--secret", "KEY_A=staged", "--no-traffic")
	cluster.RunCommand(t, "update", "rotated", "--secret", "KEY_C=changed")
	requireSecrets("KEY_A=new", "KEY_C=changed")
	cluster.RunCommand(t, "traffic", "rotated", "r4=100")
	cluster.RunCommand(t, "rollback", "rotated", "r1")
	cluster.RunCommand(t, "update", "rotated")
	requireSecrets("KEY_A=staged", "KEY_C=changed")
}

func testDeletedFileKeysAreRemoved(t *testing.T, cluster *harness.Cluster) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(harness.BuildTestApp(t))))
	deployFile := func(content string, flags ...string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "cirrus.toml"), []byte(content), 0o600))
		cluster.Deploy(t, "declared", directory, flags, []string{"./testapp"})
	}
	listVariables := func() []string { return filterLines(cluster.GetAppInfo(t, "declared").Environment, "X_") }
	deployFile("secret = ['X_TOKEN=file']\nwarmup = ['/']\nidle_timeout = '1s'\n[env]\nX_SKIP_AUTH = 1\nX_FLAG = 'file'\nX_UPDATE = 'file'\n", "--env", "X_FLAG=flag", "--max-concurrency", "7")
	cluster.RunCommand(t, "update", "declared", "--secret", "X_UPDATE=update")
	require.Equal(t, []string{"X_FLAG=flag", "X_SKIP_AUTH=1", "X_TOKEN=file", "X_UPDATE=update"}, listVariables())
	for range 2 {
		deployFile("[env]\n")
		require.Equal(t, []string{"X_FLAG=flag", "X_UPDATE=update"}, listVariables())
		status := cluster.RunCommand(t, "status", "declared")
		require.Regexp(t, `(?s)Idle timeout +30s\n.*Max concurrency +7\n`, status)
		require.NotContains(t, status, "Warm-up")
		cluster.RunCommand(t, "rollback", "declared")
	}
}

var fileServerCommand = []string{"sh", "-c", "exec /usr/bin/python3 -m http.server $PORT"}

func testCredentialFilesAreNotServed(t *testing.T, cluster *harness.Cluster) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, ".ssh"), 0o700))
	for _, path := range []string{".env", ".env.public", ".ssh/config", "page.txt"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte("content"), 0o600))
	}
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	file := cluster.ReadClusterFile()
	request, err := http.NewRequest(http.MethodPost, file.APIURL+"/v1/artifacts?include=.env.public", &archive)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+file.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var upload struct {
		ArtifactDigest      string
		ExcludedCredentials []string
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&upload))
	require.Equal(t, []string{".env", ".ssh"}, upload.ExcludedCredentials)
	_, err = cluster.API.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "archived", ArtifactDigest: upload.ArtifactDigest, Command: fileServerCommand})
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(filepath.Join(directory, ".cirrusignore"), []byte("!.env.public"), 0o600))
	require.NoError(t, os.Symlink(filepath.Join(directory, "page.txt"), filepath.Join(directory, "link.txt")))
	output, err := cluster.NewCommand(append([]string{"deploy", "scanned", directory, "--"}, fileServerCommand...)...).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, `excluded "\.env".*\n.*excluded "\.ssh"`, string(output))
	require.Equal(t, "content", cluster.Get(t, "scanned", "/link.txt").Body)
	for _, service := range []string{"archived", "scanned"} {
		for path, expected := range map[string]int{"/.env": 404, "/.ssh/config": 404, "/.env.public": 200, "/page.txt": 200} {
			require.Equal(t, expected, cluster.Get(t, service, path).Status, service+path)
		}
	}
}

func testLongestPathIsServed(t *testing.T, cluster *harness.Cluster) {
	directory, path := t.TempDir(), strings.Repeat("a/", 1535)+"b"
	require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte("content"), 0o600))
	cluster.Deploy(t, "deep", directory, nil, fileServerCommand)
	require.Equal(t, "content", cluster.Get(t, "deep", "/"+path).Body)
}
