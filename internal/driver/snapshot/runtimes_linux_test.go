package snapshot_test

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serverCommands start servers that take their heap size in MiB as the last
// argument. "/" returns a random value from boot. "/churn" allocates, collects
// garbage, verifies the heap and returns "ok".
var serverCommands = map[string][]string{
	"go":     {"/mnt/server"},
	"node":   {"/usr/bin/node", "server.js"},
	"python": {"/usr/bin/python3", "server.py"},
	"java":   {"/usr/bin/java", "Server"},

	"npm":      {"/usr/bin/npm", "start", "--"},
	"gunicorn": {"/bin/sh", "-c", `gunicorn --preload --workers 2 --bind 0.0.0.0:8080 "server:create_application($0)"`},
}

var compileJavaServer = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("javac", appDirectory+"/Server.java").CombinedOutput()
})

func getServerCommand(tb testing.TB, name, heapMiB string) []string {
	tb.Helper()
	if name == "java" {
		output, err := compileJavaServer()
		require.NoError(tb, err, "%s", output)
	}
	return append(serverCommands[name], heapMiB)
}

// waitForWorkers avoids the moment at which gunicorn has an open, empty file with a name.
func waitForWorkers(t *testing.T, booted *sandbox) {
	require.Eventually(t, func() bool {
		output, _ := io.ReadAll(io.NewSectionReader(booted.output, 0, 1<<16))
		return strings.Count(string(output), "Booting worker") == 2
	}, timeout, time.Millisecond)
}

func TestUnmodifiedServersSurviveRestoreAndGarbageCollection(t *testing.T) {
	t.Parallel()
	for name := range serverCommands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			booted := bootApp(t, getServerCommand(t, name, "8")...)
			if name == "gunicorn" {
				waitForWorkers(t, booted)
			}
			bootValue := booted.getBody("/")
			forEachRestore(t, booted.saveImage(), func(t *testing.T, restored *sandbox) {
				require.Equal(t, bootValue, restored.getBody("/"))
				for range 2 {
					require.Equal(t, "ok", restored.getBody("/churn"))
				}
			})
		})
	}
}

func TestEngineWorksWithoutRoot(t *testing.T) {
	t.Parallel()
	if os.Getuid() != 0 {
		t.Skip("the other tests already run without root")
	}
	const nobody = 65534
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v",
		"-test.run", "TestUnmodifiedServers/^(go|gunicorn)$|TestStateSurvivesRestore//mapped|TestMappedMemory/seed_1$")
	command.Dir, command.Env = appDirectory, []string{appDirectoryVariable + "=" + appDirectory}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: TestUnmodifiedServers")
}
