//go:build linux

package process

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

const stateDirectoryVariable = "CIRRUS_TEST_STATE_DIRECTORY"

// runChildHost starts an instance, reports that on stdout, and calls proceed when stdin ends.
func runChildHost(t *testing.T, proceed func(*Driver)) {
	d := startDriver(t, Config{StateDirectory: os.Getenv(stateDirectoryVariable)})
	callApp(t, restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{})), "/shell", "setsid sleep 600 > /dev/null 2>&1 &")
	fmt.Println("ready")
	_, _ = io.Copy(io.Discard, os.Stdin)
	proceed(d)
}

// startChildHost returns the processes below a child's driver, and the child's stdin.
func startChildHost(t *testing.T, stateDirectory string) ([]int, io.Closer) {
	command := sandboxtest.NewChildCommand(t)
	command.Env = append(command.Env, stateDirectoryVariable+"="+stateDirectory, "TMPDIR="+t.TempDir())
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the end of the test kills it
	line, _ := bufio.NewReader(stdout).ReadString('\n')
	require.Equal(t, "ready\n", line)
	processes := listDescendants(command.Process.Pid)
	require.GreaterOrEqual(t, len(processes), 6, "watchdog, supervisor, slot parent, init, app and its child")
	return processes, stdin
}

func isRunning(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ") && !strings.Contains(string(stat), ") X ")
}

func hasProcessName(pid int, expectedName string) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	return string(name) == expectedName+"\n"
}

func isPagerSentinel(pid int) bool { return hasProcessName(pid, "cirrus-pager") }

// findCgroupTree returns the directories of the cgroup tree that holds pid.
func findCgroupTree(t *testing.T, pid int) (directories []string) {
	memberships, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	require.NoError(t, err)
	for _, path := range regexp.MustCompile(`/.*cirrus-sandboxes-\w+`).FindAllString(string(memberships), -1) {
		for _, hierarchy := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/*"} {
			matches, _ := filepath.Glob(hierarchy + path)
			directories = append(directories, matches...)
		}
	}
	return directories
}

func TestKilledHostLeavesNothing(t *testing.T) {
	if sandboxtest.IsChild(t) {
		runChildHost(t, func(*Driver) { require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL)) })
		return
	}
	stateDirectory := t.TempDir()
	processes, stdin := startChildHost(t, stateDirectory)
	allProcesses := slices.Clone(processes)
	processes = slices.DeleteFunc(processes, func(pid int) bool { return isPagerSentinel(pid) || hasProcessName(pid, "cirrus-egress") })
	cgroups := findCgroupTree(t, processes[2])
	require.NoError(t, stdin.Close())

	successor := startDriver(t, Config{StateDirectory: stateDirectory})
	require.False(t, slices.ContainsFunc(processes[1:], isRunning), "New must wait for the earlier instances")
	require.Equal(t, successor.poolConfig.Cgroups != nil, len(cgroups) > 0)
	for _, directory := range cgroups {
		require.NoDirExists(t, directory)
	}
	require.Eventually(t, func() bool { return !slices.ContainsFunc(allProcesses, isRunning) }, testTimeout, pollInterval)
}

func TestSurvivalDeadlineKillsInstancesOfStoppedHost(t *testing.T) {
	if sandboxtest.IsChild(t) {
		runChildHost(t, func(d *Driver) {
			require.NoError(t, d.SetSurvivalDeadline(readBootTime()+500*time.Millisecond))
			require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGSTOP))
			time.Sleep(2 * testTimeout) // the stop is asynchronous, and a return would close the driver
		})
		return
	}
	stateDirectory := t.TempDir()
	t.Cleanup(func() { startDriver(t, Config{StateDirectory: stateDirectory}) }) // removes the child's cgroups
	processes, stdin := startChildHost(t, stateDirectory)
	require.NoError(t, stdin.Close())
	require.Eventually(t, func() bool { return !slices.ContainsFunc(processes, isRunning) }, testTimeout, pollInterval)
}

func TestDriverRecoversAfterSurvivalExpiry(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	restored := restoreSnapshot(t, d, spec)
	bootID := callApp(t, restored, "/", "")
	require.NoError(t, d.SetSurvivalDeadline(readBootTime()+20*time.Millisecond))
	require.Error(t, waitForExit(t, restored))
	_, err := d.Restore(t.Context(), spec)
	require.ErrorIs(t, err, driver.ErrSurvivalExpired)

	require.NoError(t, d.SetSurvivalDeadline(readBootTime()+time.Hour))
	require.Equal(t, bootID, callApp(t, restoreSnapshot(t, d, spec), "/", ""))
}
