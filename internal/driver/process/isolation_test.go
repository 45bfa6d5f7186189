//go:build linux

package process

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/util/background"
)

func TestInstanceIsConfined(t *testing.T) {
	t.Setenv("HOST_ONLY_VARIABLE", "1")
	stateDirectory := t.TempDir()
	d := startDriver(t, Config{StateDirectory: stateDirectory})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	restored, neighbor := restoreSnapshot(t, d, spec), restoreSnapshot(t, d, spec)
	callApp(t, neighbor, "/shell", "touch /tmp/neighbor /dev/shm/neighbor /app/neighbor")

	for script, expected := range map[string]string{
		"cat /proc/[0-9]*/task/*/status | grep ^Cap | cut -f2 | sort -u":           "^0{16}$",
		"grep -E '^(NoNewPrivs|Seccomp):' /proc/self/status":                       "^NoNewPrivs:\t1\nSeccomp:\t2$",
		"sort /proc/[0-9]*/comm":                                                   "^cirrus-init\nprobe\n(sh|sort)$",
		"cat /proc/[0-9]*/environ 2> /dev/null | grep -c HOST_ONLY_VARIABLE; true": "^0$",
		"ls " + stateDirectory:                                                     "No such file",
		"cut -d' ' -f41 /proc/[0-9]*/task/*/stat 2> /dev/null | sort -u":           "^3$", // SCHED_BATCH
		"wc -c < /proc/locks":                                                      "^0$",
		"ls /etc/shadow":                                                           "No such file",
		"find /tmp/ /dev/shm/ /app -name neighbor":                                 "^$",
		"head -qc 1 /dev/zero /dev/urandom /dev/null | wc -c":                      "^2$",
		"chmod 600 /dev/null":                                                      "Read-only file system",
		"touch /usr/file":                                                          "Read-only file system",
		"touch /etc/file":                                                          "Read-only file system",
		"head -c 300M /dev/zero > /tmp/file; rm /tmp/file":                         "No space left",
		"head -c 300M /dev/zero > /app/file; rm /app/file":                         "No space left",
		"echo reopened > /proc/$PPID/fd/1 && echo done":                            "^done$",
	} {
		assert.Regexp(t, expected, callApp(t, restored, "/shell", script), script)
	}
	for _, test := range []struct {
		call     []any
		expected unix.Errno
	}{
		{[]any{unix.SYS_KILL, os.Getpid(), 0}, unix.ESRCH},
		{[]any{unix.SYS_UNSHARE, unix.CLONE_NEWNET}, unix.EPERM},
		{[]any{unix.SYS_CLONE, unix.CLONE_NEWUSER}, unix.ENOSPC},
		{[]any{unix.SYS_BPF}, unix.EPERM},
		{[]any{unix.SYS_IO_URING_SETUP}, unix.ENOSYS},
		{[]any{unix.SYS_SHMGET}, unix.ENOSYS},
		{[]any{unix.SYS_SOCKET, unix.AF_PACKET, unix.SOCK_DGRAM}, unix.EAFNOSUPPORT},
	} {
		assert.Equal(t, strconv.Itoa(int(test.expected)), callApp(t, restored, "/syscall", fmt.Sprint(test.call...)), "system call %v", test.call)
	}
}

func TestInstancesHaveDistinctUsers(t *testing.T) {
	d := startDriver(t, Config{})
	if !d.poolConfig.IsPrivileged {
		t.Skip("needs root")
	}
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	users := map[uint32]bool{0: true}
	for range 3 {
		pid, err := restoreSnapshot(t, d, spec).(*instance).sandbox.ReadInitPID()
		require.NoError(t, err)
		var status unix.Stat_t
		require.NoError(t, unix.Stat(fmt.Sprintf("/proc/%d", pid), &status))
		require.NotContains(t, users, status.Uid)
		users[status.Uid] = true
	}
}

func TestRecycledSlotHoldsNothingOfEarlierInstance(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	namespaces := map[string]bool{}
	const cycleCount = 30
	for range cycleCount {
		restored := restoreSnapshot(t, d, spec)
		require.Empty(t, callApp(t, restored, "/shell", "find /tmp /app -name earlier; grep -l sleep /proc/[0-9]*/comm; true"))
		namespaces[callApp(t, restored, "/shell", "touch /tmp/earlier earlier; setsid sleep 600 > /dev/null 2>&1 & readlink /proc/self/ns/net")] = true
		restored.Stop(0)
		require.NoError(t, waitForExit(t, restored))
	}
	require.Less(t, len(namespaces), cycleCount, "slots must be reused")
}

func TestResourceLimitsAffectOnlyTheirInstance(t *testing.T) {
	d := startDriver(t, Config{})
	if d.poolConfig.Cgroups == nil {
		t.Skip("needs writable cgroups")
	}
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	neighbor := restoreSnapshot(t, d, spec)
	restoreWithLimits := func(limits driver.Limits) driver.Instance {
		spec.Limits = limits
		return restoreSnapshot(t, d, spec)
	}

	leaking := restoreWithLimits(driver.Limits{MemoryBytes: 64 << 20})
	_, err := fetchBody(leaking, "/leak", "")
	require.Error(t, err)
	require.ErrorContains(t, waitForExit(t, leaking), "exceeded its memory limit")

	forking := restoreWithLimits(driver.Limits{MaxTasks: 32})
	const startChildren = "for index in $(seq 100); do sleep 600 > /dev/null 2>&1 & done; echo started"
	require.Regexp(t, "(?i)fork", callApp(t, forking, "/shell", startChildren))

	// At 100 millicores, one second of a busy loop gets about 0.1 s of CPU.
	spinning := restoreWithLimits(driver.Limits{CPUMillicores: 100})
	start := time.Now()
	times := strings.Split(callApp(t, spinning, "/shell", "timeout 1 sh -c 'while :; do :; done'; times"), "\n")
	childTime, err := time.ParseDuration(strings.Fields(times[len(times)-1])[0])
	require.NoError(t, err)
	require.Less(t, childTime, time.Since(start)/4)

	require.Equal(t, "started", callApp(t, neighbor, "/shell", startChildren))
}

func TestLogFloodIsBounded(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	var deliveredBytes, droppedBytes atomic.Int64
	spec.Log = func(chunk []byte) {
		var count int64
		if _, err := fmt.Sscanf(string(chunk), "\n[cirrus: dropped %d", &count); err == nil {
			droppedBytes.Add(count)
		} else {
			deliveredBytes.Add(int64(len(chunk)))
		}
	}
	start := time.Now()
	restored := restoreSnapshot(t, d, spec)
	callApp(t, restored, "/shell", "head -c 16M /dev/zero > /proc/$PPID/fd/1")
	restored.Stop(0)
	require.NoError(t, waitForExit(t, restored))
	require.LessOrEqual(t, float64(deliveredBytes.Load()), (1+time.Since(start).Seconds())*outputBytesPerSecond)
	require.EqualValues(t, 16<<20, deliveredBytes.Load()+droppedBytes.Load())
}

func TestBackgroundInstanceIsIdleOnlyDuringWakes(t *testing.T) {
	d := startDriver(t, Config{})
	if d.poolConfig.Cgroups == nil {
		t.Skip("needs writable cgroups")
	}
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	spec.IsBackground = true
	restored := restoreSnapshot(t, d, spec)
	pid, err := restored.(*instance).sandbox.ReadInitPID()
	require.NoError(t, err)
	trees := findCgroupTree(t, pid)
	hasIdleGroup := func() bool {
		return slices.ContainsFunc(trees, func(tree string) bool {
			paths, _ := filepath.Glob(tree + "/*/cpu.idle")
			return slices.ContainsFunc(paths, func(path string) bool {
				value, _ := os.ReadFile(path)
				return string(value) == "1\n"
			})
		})
	}
	for _, endIdleClass := range []func(){func() {}, func() { restored.Stop(0) }} {
		require.Eventually(t, func() bool {
			defer background.Pause()()
			time.Sleep(pollInterval)
			isIdle := hasIdleGroup()
			if isIdle {
				endIdleClass()
			}
			return isIdle
		}, testTimeout, 2*pollInterval)
		require.Eventually(t, func() bool { return !hasIdleGroup() }, testTimeout, pollInterval)
	}
}

// newWeightWaiter returns a function that waits until the cgroup of restored has a CPU weight.
func newWeightWaiter(t *testing.T, restored driver.Instance) func(expectedFactor float64) {
	pid, err := restored.(*instance).sandbox.ReadInitPID()
	require.NoError(t, err)
	memberships, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	require.NoError(t, err)
	groupName := regexp.MustCompile(`cirrus-sandboxes-\w+/(\d+)`).FindStringSubmatch(string(memberships))[1]
	trees := findCgroupTree(t, pid)
	return func(expectedFactor float64) {
		require.Eventually(t, func() bool {
			return slices.ContainsFunc(trees, func(tree string) bool {
				weight, _ := os.ReadFile(filepath.Join(tree, groupName, "cpu.weight"))
				shares, _ := os.ReadFile(filepath.Join(tree, groupName, "cpu.shares"))
				return string(weight) == fmt.Sprintln(int(100*expectedFactor)) || string(shares) == fmt.Sprintln(int(1024*expectedFactor))
			})
		}, testTimeout, pollInterval)
	}
}

func TestCPUWeightReturnsToTheDefaultAfterAWakeAndDuringALongShutdown(t *testing.T) {
	d := startDriver(t, Config{})
	if d.poolConfig.Cgroups == nil {
		t.Skip("needs writable cgroups")
	}
	restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{Environment: []string{"IGNORE_SIGTERM=1"}}))
	waitForWeight := newWeightWaiter(t, restored)
	waitForWeight(1)
	restored.Stop(30 * time.Second)
	waitForWeight(1.0 / 16)
	waitForWeight(1)
	restored.Stop(0)
	waitForWeight(16) // for the slot's next wake
}

func TestInstanceHasItsOwnTableOfTCPConnections(t *testing.T) {
	const path = "/proc/sys/net/ipv4/tcp_ehash_entries" // negative if the table is the machine's
	if _, err := os.Stat(path); err != nil {
		t.Skip("needs Linux 6.1")
	}
	t.Parallel()
	d := startDriver(t, Config{})
	require.Equal(t, "4096", callApp(t, restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{})), "/shell", "cat "+path))
}
