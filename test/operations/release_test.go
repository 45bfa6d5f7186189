// Package operations tests what an operator does: install, create a cluster and upgrade it.
package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func runProgram(t *testing.T, directory string, environment []string, arguments ...string) string {
	t.Helper()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	output, err := harness.CaptureOutput(command)
	require.NoError(t, err, arguments)
	return output
}

func TestInstalledProgramRunsOutsideTheCheckout(t *testing.T) {
	harness.SkipInShortTier(t)
	t.Parallel()
	directory := t.TempDir()
	clone := filepath.Join(directory, "clone")
	runProgram(t, directory, nil, "git", "clone", harness.GetRepositoryPath("."), clone)
	runProgram(t, clone, nil, "scripts/release", "v0.0.0-test", "linux/amd64")
	runProgram(t, directory, nil, "tar", "-xf", "clone/dist/cirrus-v0.0.0-test-linux-amd64.tar.gz")
	runProgram(t, clone, []string{"GOBIN=" + directory, "CGO_ENABLED=0"}, "go", "install", "-trimpath", "./cmd/cirrus")
	require.NoError(t, os.RemoveAll(clone))

	released := filepath.Join(directory, "cirrus-v0.0.0-test-linux-amd64", "cirrus")
	require.Contains(t, runProgram(t, directory, nil, released, "version"), "v0.0.0-test")
	require.FileExists(t, filepath.Join(filepath.Dir(released), "api/cirrus/v1/cirrus.proto"))
	for _, example := range []string{"go-http", "go-grpc"} {
		runProgram(t, filepath.Join(filepath.Dir(released), "examples", example), nil, "go", "build", "-o", "server")
	}
	for _, executable := range []string{released, filepath.Join(directory, "cirrus")} {
		harness.RunExample(t, harness.Options{Executable: executable})
	}
}
