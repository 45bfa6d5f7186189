package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

// The addresses of the servers that StartPostgres and StartRedis run.
const (
	PostgresURL = "postgresql://app@" + sandboxtest.RemoteAddress + ":5432/postgres"
	RedisURL    = "redis://" + sandboxtest.RemoteAddress
)

// StartPostgres runs a server until the test ends. Call it within sandboxtest.AddRemoteMachine.
func StartPostgres(t *testing.T) {
	binDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	require.NotEmpty(t, binDirectories, "PostgreSQL is not installed; run scripts/setup-test-dependencies")
	directory := t.TempDir()
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(binDirectories[0], name), arguments...)
		// PostgreSQL refuses to run as root, so it gets user ID 1 in a user namespace.
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
		sandboxtest.AddUserNamespace(command.SysProcAttr)
		command.SysProcAttr.UidMappings[0].ContainerID = 1
		return command
	}
	_, err := CaptureOutput(newCommand("initdb", "--no-sync", "--no-locale", "--encoding=UTF8", "--username=app", directory))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "pg_hba.conf"), []byte("host all all samenet trust\n"), 0o600))
	startServer(t, newCommand("postgres", "-D", directory, "-h", sandboxtest.RemoteAddress, "-k", "", "-F"), "pg_isready", "-h", sandboxtest.RemoteAddress)
}

// StartRedis is StartPostgres for Redis.
func StartRedis(t *testing.T) {
	server := exec.Command("redis-server", "--bind", sandboxtest.RemoteAddress, "--protected-mode", "no", "--save", "")
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	startServer(t, server, "redis-cli", "-h", sandboxtest.RemoteAddress, "ping")
}

func startServer(t *testing.T, server *exec.Cmd, readinessCommand ...string) {
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, server.Process.Signal(syscall.SIGINT))
		require.NoError(t, server.Wait())
	})
	WaitUntil(t, server.Path+" accepts connections", func() bool {
		return exec.Command(readinessCommand[0], readinessCommand[1:]...).Run() == nil
	})
}
