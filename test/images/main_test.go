// Package images tests deploys of images that buildah makes from this machine's Debian packages.
// It contacts only the registries that it starts on loopback.
package images

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/test/harness"
)

var (
	// buildDirectory has the build context and buildah's storage.
	buildDirectory string
	buildOnce      sync.Once
	areImagesBuilt bool
)

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "cirrus-test-images-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	harness.Main(m)
}

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := harness.CaptureOutput(exec.Command(name, arguments...))
	require.NoError(t, err, "%s %q", name, arguments)
	return output
}

func runBuildah(t *testing.T, arguments ...string) {
	t.Helper()
	options := []string{"--root", buildDirectory + "/storage", "--runroot", buildDirectory + "/run", "--storage-driver", "vfs"}
	runProgram(t, "buildah", append(options, arguments...)...)
}

// listPackageFiles returns the installed files of packages and of their dependencies, with no link in their parents.
func listPackageFiles(t *testing.T, packages ...string) []string {
	dependencies := map[string]string{}
	for line := range strings.Lines(runProgram(t, "dpkg-query", "-W", "-f", "${Package} ${Pre-Depends},${Depends}\n")) {
		name, list, _ := strings.Cut(line, " ")
		dependencies[name] = list
	}
	firstAlternative := regexp.MustCompile(`(?:^|,) *([a-z0-9][a-z0-9.+-]+)`)
	for index := 0; index < len(packages); index++ {
		for _, match := range firstAlternative.FindAllStringSubmatch(dependencies[packages[index]], -1) {
			if dependencies[match[1]] != "" && !slices.Contains(packages, match[1]) {
				packages = append(packages, match[1])
			}
		}
	}
	files := map[string]bool{}
	for _, name := range append(strings.Split(runProgram(t, "dpkg-query", append([]string{"-L"}, packages...)...), "\n"), "/bin/sh") {
		parent, parentError := filepath.EvalSymlinks(filepath.Dir(name))
		_, statError := os.Lstat(name)
		if filepath.IsAbs(name) && parentError == nil && statError == nil && !strings.HasPrefix(name, "/usr/share/") {
			files[filepath.Join(parent, filepath.Base(name))] = true
		}
	}
	return slices.Sorted(maps.Keys(files))
}

func buildImages(t *testing.T) {
	context := filepath.Join(buildDirectory, "context")
	require.NoError(t, os.CopyFS(context, os.DirFS("testdata")))
	require.NoError(t, os.CopyFS(context, os.DirFS(harness.BuildTestApp(t))))
	files := listPackageFiles(t, "dash", "coreutils", "python3", "gunicorn", "nginx-light")
	listPath := filepath.Join(buildDirectory, "files")
	require.NoError(t, os.WriteFile(listPath, []byte(strings.Join(files, "\n")), 0o600))
	runProgram(t, "tar", "--create", "--file", context+"/root.tar", "--numeric-owner", "--no-recursion", "--verbatim-files-from", "--files-from", listPath)
	for _, name := range []string{"base", "python", "nginx", "static"} {
		runBuildah(t, "build", "--pull-never", "--isolation", "chroot", "--format", "docker",
			"--file", filepath.Join(context, "Containerfile."+name), "--tag", "localhost/"+name, context)
	}
	areImagesBuilt = true
}

// prepareImages builds the images localhost/base, python, nginx and static, which runBuildah can then push.
func prepareImages(t *testing.T) {
	t.Parallel()
	harness.SkipInShortTier(t)
	if os.Geteuid() != 0 {
		t.Skip("buildah and the images' users need root")
	}
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	buildOnce.Do(func() { buildImages(t) })
	require.True(t, areImagesBuilt, "another test has failed to build the images")
}

func startCluster(t *testing.T, arguments ...string) *harness.Cluster {
	prepareImages(t)
	return harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1, Arguments: arguments})
}

// saveImage returns the path of an archive in the format of `docker save`.
func saveImage(t *testing.T, name string) string {
	path := filepath.Join(t.TempDir(), name+".tar")
	runBuildah(t, "push", "localhost/"+name, "docker-archive:"+path)
	return path
}

const registryCredentials = "developer:password"

// registry is a process of the Distribution project's registry.
type registry struct {
	address, directory string
	stop               func()
}

func startRegistry(t *testing.T, requiresLogin bool) *registry {
	r := &registry{address: controllertest.NewLoopbackIP() + ":5000", directory: t.TempDir()}
	config := fmt.Sprintf("version: 0.1\nhttp: {addr: %q}\nstorage: {filesystem: {rootdirectory: %q}}\n", r.address, r.directory)
	if requiresLogin {
		user, password, _ := strings.Cut(registryCredentials, ":")
		hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
		require.NoError(t, err)
		writeFile(t, r.directory+"/htpasswd", user+":"+string(hash))
		config += fmt.Sprintf("auth: {htpasswd: {realm: test, path: %q}}\n", r.directory+"/htpasswd")
	}
	writeFile(t, r.directory+"/config.yml", config)
	log, err := os.Create(r.directory + "/registry.log")
	require.NoError(t, err)
	defer log.Close()
	command := exec.Command("docker-registry", "serve", r.directory+"/config.yml")
	command.Stdout, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	r.stop = sync.OnceFunc(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	t.Cleanup(r.stop)
	harness.WaitUntil(t, "the registry answers", func() bool {
		_, err := harness.Fetch(http.DefaultClient, "http://"+r.address+"/v2/")
		return err == nil
	})
	return r
}

// pushImage returns the image's reference.
func (r *registry) pushImage(t *testing.T, name string, flags ...string) string {
	reference := r.address + "/team/" + name + ":latest"
	runBuildah(t, slices.Concat([]string{"push", "--tls-verify=false", "--creds", registryCredentials}, flags, []string{"localhost/" + name, "docker://" + reference})...)
	return reference
}

func (r *registry) countBlobDownloads(t *testing.T) int {
	log, err := os.ReadFile(r.directory + "/registry.log")
	require.NoError(t, err)
	return len(regexp.MustCompile(`"GET /v2/\S+/blobs/\S+ HTTP/1.1" 200`).FindAll(log, -1))
}

func writeFile(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}

func listHostFiles(t *testing.T, cluster *harness.Cluster, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(cluster.GetNode("host-0").DataDir, pattern))
	require.NoError(t, err)
	return paths
}

func waitForBody(t *testing.T, cluster *harness.Cluster, service, path string) (body string) {
	t.Helper()
	harness.WaitUntil(t, service+" answers", func() bool {
		response, _ := harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL(service, path))
		body = response.Body
		return response.Status == http.StatusOK
	})
	return body
}
