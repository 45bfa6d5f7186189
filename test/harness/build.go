// Package harness runs real Cirrus clusters for end-to-end tests, through the
// same commands and files that users have.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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
	require.NotEmpty(t, buildDirectory, "TestMain must call harness.Main")
	build, _ := builds.LoadOrStore(packagePath, sync.OnceValues(func() (string, error) {
		executable := filepath.Join(buildDirectory, packagePath, filepath.Base(packagePath))
		command := exec.Command("go", "build", "-ldflags=-w", "-o", executable, ".")
		command.Dir = GetRepositoryPath(packagePath)
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build %s: %w\n%s", packagePath, err, output)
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
