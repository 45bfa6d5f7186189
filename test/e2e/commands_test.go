package e2e

import (
	"bufio"
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestDeveloperCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"deploy from the app's directory":  testDeployWithConfigurationFile,
		"traffic, preview and rollback":    testTrafficCommands,
		"leases, logs and usage":           testInspectionCommands,
		"secrets":                          testSecretReachesOnlyTheApp,
		"login with a project's own token": testProjectLogin,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
}

func testDeployWithConfigurationFile(t *testing.T, cluster *harness.Cluster) {
	directory := t.TempDir()
	writeFile := func(name, content string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	deploy := func() (string, error) {
		command := cluster.NewCommand("deploy")
		command.Dir = directory
		output, err := command.CombinedOutput()
		return string(output), err
	}
	writeFile("cirrus.toml", "name = 'files'\r\ncommand = ['sh', '-c', 'exec /usr/bin/python3 -m http.server $PORT']\r\nmax_concurrency = 7\r\n")
	writeFile(".cirrusignore", "*.key\r\n")
	writeFile("page.txt", "content")
	writeFile("private.key", "content")
	output, err := deploy()
	require.NoError(t, err, output)
	require.Contains(t, output, "uploaded")
	require.Contains(t, output, "http://files.localhost:")
	require.Equal(t, "content", cluster.Get(t, "files", "/page.txt").Body)
	require.Equal(t, http.StatusNotFound, cluster.Get(t, "files", "/private.key").Status)

	require.Regexp(t, `Max concurrency +7\n`, cluster.RunCommand(t, "status", "files"))

	writeFile("cirrus.toml", "name = 'files'\n")
	output, err = deploy()
	require.NoError(t, err, output)
	require.NotContains(t, output, "uploaded")
	require.Regexp(t, `Max concurrency +1000\n`, cluster.RunCommand(t, "status", "files"))

	writeFile("cirrus.toml", "name = 'files'\n\nidle_timeout = '1ms'\n")
	output, err = deploy()
	require.Error(t, err)
	require.Regexp(t, `cirrus.toml:3: .*idle_timeout 1ms`, output)
}

func testTrafficCommands(t *testing.T, cluster *harness.Cluster) {
	cluster.DeployTestApp(t, "shop", "--env", "VERSION=old")
	require.Contains(t, cluster.RunCommand(t, "update", "shop", "--env", "VERSION=new", "--no-traffic"), "r2--shop.localhost")
	require.Equal(t, "old", cluster.GetAppInfo(t, "shop").Version)
	require.Equal(t, "new", cluster.GetAppInfo(t, "r2--shop").Version)

	cluster.RunCommand(t, "traffic", "shop", "r1=75", "R2=25%")
	countByVersion := map[string]int{}
	for range 1000 {
		countByVersion[cluster.GetAppInfo(t, "shop").Version]++
	}
	require.InDelta(t, 250, countByVersion["new"], 100) // Seven standard deviations.
	require.Regexp(t, `(?s)r2 +25%.*r1 +75%`, cluster.RunCommand(t, "revisions", "shop"))
	_, err := cluster.TryCommand("traffic", "shop", "r1=75")
	require.ErrorContains(t, err, "100")

	cluster.RunCommand(t, "traffic", "shop", "r2=100")
	require.Equal(t, "new", cluster.GetAppInfo(t, "shop").Version)
	cluster.RunCommand(t, "rollback", "shop")
	require.Equal(t, "old", cluster.GetAppInfo(t, "shop").Version)
	require.Contains(t, cluster.RunCommand(t, "__complete", "status", "sh"), "shop\n")
	require.Contains(t, cluster.RunCommand(t, "__complete", "rollback", "shop", ""), "r2\nr1\n")
	cluster.RunCommand(t, "delete", "shop")
	require.Equal(t, http.StatusNotFound, cluster.Get(t, "shop", "/").Status)
	require.NotContains(t, cluster.RunCommand(t, "services"), "shop")
}

func testInspectionCommands(t *testing.T, cluster *harness.Cluster) {
	cluster.DeployTestApp(t, "watched", "--idle-timeout", "10ms", "--env", "LOG_REQUESTS=1")
	follower := cluster.NewCommand("logs", "watched", "-f")
	followed, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())

	stream := openSilentStreams(t, cluster.NewHTTPClient("router-1"), "watched", 1)[0]
	require.Regexp(t, stream.Header.Get("Cirrus-Instance")+` .* router-1 `, cluster.RunCommand(t, "leases", "watched"))
	require.Regexp(t, `watched +awake`, cluster.RunCommand(t, "services", "ATCH"))
	cluster.Get(t, "watched", "/?id=%1B[2J")
	for lines := bufio.NewScanner(followed); !strings.Contains(lines.Text(), `begin \x1b[2J`); {
		require.True(t, lines.Scan())
	}
	require.NoError(t, follower.Process.Signal(os.Interrupt))
	require.NoError(t, follower.Wait())

	stream.Close()
	cluster.WaitUntilAsleep(t, "watched")
	require.Contains(t, cluster.RunCommand(t, "logs", "watched"), "begin 0 ")
	require.Regexp(t, `State +asleep`, cluster.RunCommand(t, "status", "watched"))
	harness.WaitUntil(t, "usage counts both requests", func() bool {
		return strings.Contains(cluster.RunCommand(t, "usage", "watched", "--json"), `"request_count":"2"`)
	})
	require.True(t, json.Valid([]byte(cluster.RunCommand(t, "--json", "services"))))
	for _, command := range []string{"services", "status watched", "revisions watched", "leases watched", "nodes", "projects", "tokens", "domains", "version"} {
		require.True(t, json.Valid([]byte(cluster.RunCommand(t, append(strings.Fields(command), "--json")...))), command)
	}
}

func testSecretReachesOnlyTheApp(t *testing.T, cluster *harness.Cluster) {
	const secret = "4f1c9a7e5b3d8c2a6e0f"
	cluster.DeployTestApp(t, "vault", "--secret", "PASSWORD="+secret)
	cluster.RunCommand(t, "update", "vault", "--idle-timeout", "10ms")
	require.Contains(t, cluster.GetAppInfo(t, "vault").Environment, "PASSWORD="+secret)
	for _, command := range []string{"status", "revisions"} {
		output := cluster.RunCommand(t, command, "vault", "--json")
		require.Contains(t, output, "PASSWORD")
		require.NotContains(t, output, secret)
	}
	require.NoError(t, filepath.WalkDir(cluster.DataDir, func(path string, entry fs.DirEntry, _ error) error {
		if entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // Nodes remove temporary files during the walk.
			require.False(t, strings.Contains(string(content), secret), "%s contains the secret", path)
		}
		return nil
	}))
}

func testProjectLogin(t *testing.T, cluster *harness.Cluster) {
	cluster.RunCommand(t, "project", "set", "acme", "--max-services", "1")
	var created struct {
		Secret string
		Token  struct{ ID string }
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand(t, "token", "create", "--project", "acme", "--json")), &created))
	home := t.TempDir()
	runAsTenant := func(arguments ...string) (string, error) {
		command := exec.Command(harness.BuildProgram(t, "cmd/cirrus"), arguments...)
		command.Env, command.Stdin = []string{"HOME=" + home}, strings.NewReader(created.Secret+"\r\n")
		return harness.CaptureOutput(command)
	}
	_, err := runAsTenant("services")
	require.ErrorContains(t, err, "cirrus login")
	_, err = runAsTenant("login", cluster.ReadClusterFile().APIURL)
	require.NoError(t, err)

	_, err = runAsTenant("deploy", "site", harness.BuildTestApp(t), "--env", "VERSION=acme", "--", "./testapp")
	require.NoError(t, err)
	require.Equal(t, "acme", cluster.GetAppInfo(t, "site.acme").Version)
	_, err = runAsTenant("deploy", "second", harness.BuildTestApp(t), "--", "./testapp")
	require.ErrorContains(t, err, "quota of 1 services")
	_, err = runAsTenant("services", "--project", "default")
	require.ErrorContains(t, err, "permission_denied")

	cluster.RunCommand(t, "token", "revoke", created.Token.ID)
	_, err = runAsTenant("services")
	require.ErrorContains(t, err, "unauthenticated")
}
