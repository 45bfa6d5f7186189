// Package harness runs real Cirrus clusters for end-to-end tests, through the
// same commands and files that users have.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	buildDirectory string
	builds         sync.Map // package path to func() (string, error)
)

// packageDirectory is the initial working directory, which tests may change.
var packageDirectory, _ = os.Getwd()

// Main runs the tests and removes the programs that they built. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "cirrus-test-build-"); err == nil {
		err = os.Chmod(buildDirectory, 0o755) // Some tests run the programs as another user.
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// GetRepositoryPath returns the absolute form of a path relative to the repository's root.
func GetRepositoryPath(path string) string {
	for directory := packageDirectory; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return filepath.Join(directory, path)
		}
	}
	panic("no go.mod above the working directory " + packageDirectory)
}

// BuildProgram compiles a package, such as "cmd/cirrus", once per test run.
// It returns the path of the executable, which is alone in its directory.
func BuildProgram(t testing.TB, packagePath string) string {
	t.Helper()
	return buildOnce(t, packagePath, func(executable string) *exec.Cmd {
		return exec.Command("go", "build", "-C", packagePath, "-ldflags=-w", "-o", executable, ".")
	})
}

// The commits of the releases.
const (
	FirstRelease  = "eb3fcdb"
	SecondRelease = "2161006"
	ThirdRelease  = "298e2f1f"
)

func hasCommit(commit string) bool {
	return exec.Command("git", "-C", GetRepositoryPath("."), "cat-file", "-e", commit).Run() == nil
}

// DownloadModules lets BuildProgram and BuildRelease work without a network.
func DownloadModules() error {
	const script = `set -e; directory=$(mktemp -d); trap 'rm -r "$directory"' EXIT
		go mod download
		for commit; do git archive "$commit" go.mod go.sum | tar -x -C "$directory"; go -C "$directory" mod download; done`
	commits := slices.DeleteFunc([]string{FirstRelease, SecondRelease, ThirdRelease}, func(commit string) bool { return !hasCommit(commit) })
	command := exec.Command("sh", append([]string{"-c", script, "sh"}, commits...)...)
	command.Dir = GetRepositoryPath(".")
	_, err := CaptureOutput(command)
	return err
}

// BuildRelease is BuildProgram for cmd/cirrus at commit. It skips the test in a checkout without that history.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	SkipInShortTier(t)
	if !hasCommit(commit) {
		t.Skipf("this checkout lacks commit %s", commit)
	}
	return buildOnce(t, commit+"/cirrus", func(executable string) *exec.Cmd {
		const script = `mkdir -p "$2" && git archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -ldflags=-w -o "$0" ./cmd/cirrus`
		return exec.Command("sh", "-c", script, executable, commit, filepath.Join(buildDirectory, commit, "source"))
	})
}

// buildOnce runs the result of newCommand in the repository's root, once for each name.
func buildOnce(t testing.TB, name string, newCommand func(executable string) *exec.Cmd) string {
	t.Helper()
	require.NotEmpty(t, buildDirectory, "TestMain must call harness.Main")
	build, _ := builds.LoadOrStore(name, sync.OnceValues(func() (string, error) {
		executable := filepath.Join(buildDirectory, name, filepath.Base(name))
		command := newCommand(executable)
		command.Dir = GetRepositoryPath(".")
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
		}
		return executable, nil
	}))
	executable, err := build.(func() (string, error))()
	require.NoError(t, err)
	return executable
}

// BuildTestApp returns a directory that contains the executable ./testapp from bench/testapp.
func BuildTestApp(t testing.TB) string {
	return filepath.Dir(BuildProgram(t, "bench/testapp"))
}
