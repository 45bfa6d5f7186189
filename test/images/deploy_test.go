package images

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
	"cirrus.example/cirrus/internal/model/imagesource/imagesourcetest"
	"cirrus.example/cirrus/test/harness"
)

// pythonStatus is the answer of testdata/python/service.py.
type pythonStatus struct {
	RequestCount, FileSize int
	Identity, Greeting     string
}

func getPythonStatus(t *testing.T, cluster *harness.Cluster, service string) (status pythonStatus) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(waitForBody(t, cluster, service, "/")), &status))
	return status
}

func TestDeployFromRegistryNeverNeedsItAgain(t *testing.T) {
	cluster := startCluster(t)
	registry := startRegistry(t, false)
	python, nginx := registry.pushImage(t, "python"), registry.pushImage(t, "nginx")
	cluster.RunCommand(t, "deploy", "python", "--image", python, "--idle-timeout", "200ms", "--env", "GREETING=flag")
	require.Contains(t, cluster.GetStatus(t, "python").Revision.Image, python+"@sha256:")
	require.Contains(t, cluster.RunCommand(t, "status", "python"), python+"@sha256:")
	require.Equal(t, 3, registry.countBlobDownloads(t), "the configuration and two layers")
	cluster.RunCommand(t, "deploy", "nginx", "--image", nginx, "--idle-timeout", "200ms")
	require.Equal(t, 5, registry.countBlobDownloads(t), "the project has the first layer")
	registry.stop()

	expected := getPythonStatus(t, cluster, "python")
	require.Equal(t, "10001:10002 /srv/service /home/service 8000", expected.Identity)
	require.Equal(t, "flag", expected.Greeting)
	for range 2 {
		require.Equal(t, "written by user 0\n", cluster.Get(t, "nginx", "/").Body)
		cluster.WaitUntilAsleep(t, "nginx")
		harness.WaitUntil(t, "python is suspended", func() bool { return cluster.GetStatus(t, "python").GetSuspension().GetIsSuspended() })
		expected.RequestCount++
		expected.FileSize++
		require.Equal(t, expected, getPythonStatus(t, cluster, "python"))
	}

	directories := slices.Concat(listHostFiles(t, cluster, "artifacts"), listHostFiles(t, cluster, "snapshots"), listHostFiles(t, cluster, "*-v[12]"))
	cluster.Stop(syscall.SIGINT)
	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(directory))
	}
	cluster.Start()
	require.Equal(t, expected.Identity, getPythonStatus(t, cluster, "python").Identity)
	require.Equal(t, "written by user 0\n", waitForBody(t, cluster, "nginx", "/"))
}

func TestPrivateRegistryUsesDockerCredentials(t *testing.T) {
	cluster := startCluster(t)
	registry, configDirectory := startRegistry(t, true), t.TempDir()
	reference := registry.pushImage(t, "static", "--format", "oci", "--compression-format", "zstd")
	deployAs := func(credentials, reference string) error {
		auth := base64.StdEncoding.EncodeToString([]byte(credentials))
		writeFile(t, configDirectory+"/config.json", fmt.Sprintf(`{"auths": {%q: {"auth": %q}}}`, registry.address, auth))
		command := cluster.NewCommand("deploy", "web", "--image", reference, "--port", "9000")
		command.Env = append(command.Env, "DOCKER_CONFIG="+configDirectory)
		_, err := harness.CaptureOutput(command)
		return err
	}
	require.ErrorContains(t, deployAs("developer:wrong", reference), "docker login "+registry.address)
	require.ErrorContains(t, deployAs(registryCredentials, reference+"-missing"), "manifest unknown")
	require.NoError(t, deployAs(registryCredentials, reference))
	require.Contains(t, cluster.GetAppInfo(t, "web").Environment, "PORT=9000")
}

func TestRootInAnInstanceEqualsUmoci(t *testing.T) {
	cluster := startCluster(t)
	layout, unpacked, app := t.TempDir(), filepath.Join(t.TempDir(), "root"), t.TempDir()
	runBuildah(t, "push", "--format", "oci", "localhost/python", "oci:"+layout+":python")
	imagefstest.RunUmoci(t, "config", "--image", layout+":python", "--tag", "root", "--config.user", "root", "--config.workingdir", "/")
	imagefstest.RunUmoci(t, "raw", "unpack", "--image", layout+":root", unpacked)
	expected := strings.Split(runProgram(t, "python3", "testdata/list_root.py", unpacked), "\n")
	require.Greater(t, len(expected), 1000)
	runProgram(t, "cp", "testdata/list_root.py", app)
	requireEqualRoot := func(service string) {
		cluster.RunCommand(t, "deploy", service, app, "--image", layout+":root", "--", "python3", "list_root.py")
		require.Equal(t, expected, strings.Split(cluster.Get(t, service, "/files").Body, "\n"))
	}
	requireEqualRoot("private")
	cluster.RunCommand(t, "base", "add", "debian", saveImage(t, "base"))
	requireEqualRoot("on-base")
}

func TestDirectoryOnAnImage(t *testing.T) {
	cluster := startCluster(t)
	directory := t.TempDir()
	require.NoError(t, os.Rename(saveImage(t, "python"), directory+"/image.tar"))
	writeFile(t, directory+"/Dockerfile", "FROM scratch\n")
	_, err := cluster.TryCommand("deploy", "web", directory)
	require.ErrorContains(t, err, "cirrus deploy web --image web.tar")

	writeFile(t, directory+"/.cirrusignore", "image.tar\n")
	writeFile(t, directory+"/cirrus.toml", "name = \"web\"\nimage = \"image.tar\"\n")
	source, err := os.ReadFile("testdata/python/service.py")
	require.NoError(t, err)
	writeFile(t, directory+"/service.py", strings.Replace(string(source), `os.environ["GREETING"]`, `"directory"`, 1))
	cluster.RunCommand(t, "deploy", "web", directory)
	status := getPythonStatus(t, cluster, "web")
	require.Equal(t, "directory", status.Greeting)
	require.Equal(t, "10001:10002 /srv/service /home/service 8000", status.Identity)

	withoutDirectory := cluster.NewCommand("deploy")
	withoutDirectory.Dir = directory
	_, err = harness.CaptureOutput(withoutDirectory)
	require.NoError(t, err)
	require.Equal(t, "image", getPythonStatus(t, cluster, "web").Greeting)
	cluster.RunCommand(t, "rollback", "web")
	require.Equal(t, "directory", getPythonStatus(t, cluster, "web").Greeting)

	_, err = cluster.TryCommand("deploy", "web", harness.BuildTestApp(t), "--", "./testapp")
	require.ErrorContains(t, err, "--no-image")
	cluster.RunCommand(t, "deploy", "web", harness.BuildTestApp(t), "--no-image", "--port", "3000", "--", "./testapp")
	require.Contains(t, cluster.GetAppInfo(t, "web").Environment, "PORT=3000")
}

func TestUnusableImageChangesNothing(t *testing.T) {
	cluster := startCluster(t)
	cluster.RunCommand(t, "deploy", "web", "--image", saveImage(t, "static"))
	type member = imagefstest.Member
	writeImage := func(architecture, user string, members ...member) string {
		config := v1.Config{Cmd: []string{"/app"}, User: user}
		return imagesourcetest.WriteArchive(t, imagesourcetest.NewImageFor(t, architecture, config, imagefstest.EncodeLayer(t, members...)))
	}
	corrupt := saveImage(t, "nginx")
	content, err := os.ReadFile(corrupt)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(corrupt, bytes.Replace(content, []byte("written by user"), []byte("written by User"), 1), 0o600))
	tooManyLayers := imagesourcetest.NewImage(t, v1.Config{}, slices.Repeat([][]byte{imagefstest.EncodeLayer(t)}, 129)...)
	for expected, path := range map[string]string{
		`built for "linux/arm64"`:              writeImage("arm64", ""),
		`path "../outside" leaves the root`:    writeImage("amd64", "", member{Name: "../outside"}),
		"its path has a loop":                  writeImage("amd64", "", member{Name: "a", Linkname: "a"}, member{Name: "a/b"}),
		`USER "nobody"`:                        writeImage("amd64", "nobody"),
		"the layer is corrupt":                 corrupt,
		"129 layers, above the maximum of 128": imagesourcetest.WriteArchive(t, tooManyLayers),
		"missing.tar: no such file":            "missing.tar",
	} {
		_, err := cluster.TryCommand("deploy", "web", "--image", path)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, "r1", cluster.GetStatus(t, "web").Service.Revision)
	require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/info").Status)
}

func TestHostsWithoutFUSERefuseTheDeployOfAnImage(t *testing.T) {
	prepareImages(t)
	wrapper := filepath.Join(t.TempDir(), "cirrus")
	const script = "#!/bin/sh\nexec unshare --mount sh -c 'mount --bind /dev/null /dev/fuse && exec \"$@\"' sh %s \"$@\"\n"
	writeFile(t, wrapper, fmt.Sprintf(script, harness.BuildProgram(t, "cmd/cirrus")))
	require.NoError(t, os.Chmod(wrapper, 0o755))
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2, Executable: wrapper})
	cluster.RunCommand(t, "deploy", "web", harness.BuildTestApp(t), "--", "./testapp")
	_, err := cluster.TryCommand("deploy", "web", "--image", saveImage(t, "static"))
	require.ErrorContains(t, err, "cannot run images, which need /dev/fuse and Linux 6.15; an operator must upgrade or drain it")
	require.Equal(t, "r1", cluster.GetStatus(t, "web").Service.Revision)
	require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/info").Status)
}
