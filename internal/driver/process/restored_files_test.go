//go:build linux

package process

import (
	"crypto/rand"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// startProbeApp runs bootScript before the probe app.
func startProbeApp(t *testing.T, mode driver.StartMode, bootScript string) *statefulApp {
	app := &statefulApp{T: t, driver: startDriver(t, Config{})}
	app.spec = buildSnapshot(t, app.driver, driver.BuildSpec{Command: []string{"sh", "-ec", bootScript + "; exec ./probe"}, StartMode: mode})
	app.instance = restoreSnapshot(t, app.driver, app.spec).(driver.Suspender)
	return app
}

func TestAppDirectoryBehavesTheSameAfterEachRestore(t *testing.T) {
	t.Parallel()
	const readThroughMapping = `python3 -c 'import mmap; file = open("table"); view = mmap.mmap(file.fileno(), 3, prot=mmap.PROT_READ)
open("table", "r+b", 0).write(b"new"); print(view[:].decode())'`
	// The first step is the boot, and a restore precedes each of the others.
	for name, test := range map[string]struct {
		steps    []string
		expected string
	}{
		"deleted file":              {[]string{"true", "mkdir outbox; touch outbox/1", "rm outbox/1", "ls -f outbox | wc -l"}, "2"},
		"deleted file of the boot":  {[]string{"mkdir outbox; touch outbox/1", "rm outbox/1", "ls -f outbox | wc -l"}, "2"},
		"recreated directory":       {[]string{"true", "rm -r data", "mkdir data; touch data/new", "ls data"}, "new"},
		"directory deleted by boot": {[]string{"rm -r data", "mkdir data", "true", "ls data"}, ""},
		"renamed directory":         {[]string{"mkdir a", "mkdir b", `python3 -c 'import os; os.rename("a", "c"); os.rename("b", "d")'`}, ""},
		"mapping in a clone":        {[]string{"echo old > table", readThroughMapping}, "new"},
		"mapping after a resume":    {[]string{"true", "echo old > table", readThroughMapping}, "new"},
		"sparse file": {
			[]string{"truncate -s 100M ring; printf a >> ring; truncate -s 200M ring", "printf b >> ring", `echo $(stat -c '%s %b' ring) $(tail -c +104857601 ring | head -c 1)`},
			"209715201 16 a",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app, lastIndex := startProbeApp(t, driver.StartClone, test.steps[0]), len(test.steps)-1
			for _, script := range test.steps[1:lastIndex] {
				require.Empty(t, callApp(t, app.instance, "/shell", script))
				app.resumeInstance(app.suspendInstance())
			}
			require.Equal(t, test.expected, callApp(t, app.instance, "/shell", test.steps[lastIndex]))
		})
	}
}

func TestDeletedExecutablesSurviveSuspensions(t *testing.T) {
	t.Parallel()
	app := startProbeApp(t, driver.StartBoot, "mkdir /tmp/bin")
	var describeExecutables string
	for _, paths := range []string{"/bin/sleep /tmp/bin/tool infinity", "/usr/bin/timeout /tmp/bin/tool 0 sleep infinity", "/bin/sleep /app/tool infinity"} {
		pid := callApp(t, app.instance, "/shell", `python3 -c 'import os, shutil, subprocess as s, sys; shutil.copy(*sys.argv[1:3])
print(s.Popen(sys.argv[2:], stdout=s.DEVNULL, stderr=s.DEVNULL).pid); os.unlink(sys.argv[2])' `+paths)
		describeExecutables += "cd /proc/" + pid + " && readlink exe cwd && cksum exe && ./exe --version && "
	}
	describeExecutables += "echo complete"
	expected := callApp(t, app.instance, "/shell", describeExecutables)
	require.Regexp(t, `(?s)^/tmp/bin/tool \(deleted\).*complete$`, expected)
	for range 2 {
		app.resumeInstance(app.suspendInstance())
		require.Equal(t, expected, callApp(t, app.instance, "/shell", describeExecutables))
	}
}

// startScanScript reads 1,500 entries of a directory in which it has created 3,000, and runs a Python statement.
// Those are its arguments. It prints the pid of a child that completes the scan at SIGUSR1.
const startScanScript = `exec python3 -c 'import itertools, os, signal, socket, sys
os.makedirs(sys.argv[1], exist_ok=True); os.chdir(sys.argv[1]); os.mkfifo("/tmp/result")
for index in range(3000): os.mknod(str(index))
expected, entries = os.listdir(), (entry.name for entry in os.scandir())
names = list(itertools.islice(entries, 1500))
exec(sys.argv[2])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
if pid := os.fork(): print(pid, flush=True); os._exit(0)
os.closerange(1, 3); signal.sigwait([signal.SIGUSR1])
with open("/tmp/result", "w") as result: print(names + list(entries) == expected, file=result)' `

func TestDirectoryScanIsResumedExactlyOrPreventsSuspension(t *testing.T) {
	t.Parallel()
	const deleteReadFiles = "for name in filter(str.isdigit, names): os.unlink(name)"
	// The offset after the first buffer of entries is near the start of an ascending sequence, or near the end of a descending one.
	const hasDescendingOffsets = `python3 -c 'import os; os.mkdir("/tmp/offsets"); os.chdir("/tmp/offsets")
for index in range(3000): os.mknod(str(index))
descriptor = os.open(".", 0); entries = os.scandir(descriptor); next(entries); print(os.lseek(descriptor, 0, 1) > 1500)'`
	for name, test := range map[string]struct {
		directory, statement string
		isResumable          bool
	}{
		"scratch root":               {"/tmp", "", true},
		"deleted read files in /tmp": {"/tmp/spool", deleteReadFiles, true},
		"new directory in /app":      {"/app/data/spool", "", true},
		"new file":                   {"/app/spool", `os.mknod("new")`, true},
		"deleted unread file":        {"/tmp/spool", "os.unlink(expected.pop(-5))", false},
		"socket":                     {"/tmp/spool", `listener = socket.socket(socket.AF_UNIX); listener.bind("socket")`, false},
		"merged directory":           {"/app/data", "", false},
		"deleted read files in /app": {"/app/data", deleteReadFiles, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app := startProbeApp(t, driver.StartBoot, "true")
			isResumable := test.isResumable && callApp(t, app.instance, "/shell", hasDescendingOffsets) == "True"
			pid := callApp(t, app.instance, "/shell", startScanScript+test.directory+" '"+test.statement+"'")
			require.Regexp(t, `^\d+$`, pid)
			if !isResumable {
				_, err := app.trySuspend(t.Context())
				require.ErrorContains(t, err, "a partly read directory")
			}
			for count := 0; isResumable && count < 2; count++ {
				app.resumeInstance(app.suspendInstance())
				callApp(t, app.instance, "/", "")
			}
			require.Equal(t, "True", callApp(t, app.instance, "/shell", "kill -USR1 "+pid+"; cat /tmp/result"))
		})
	}
}

func TestDirectoryScanWhoseUnreadFilesWereDeletedEndsAsWithoutASuspension(t *testing.T) {
	t.Parallel()
	const deleteUnreadFiles = `'list(map(os.unlink, expected[1500:])); del expected[1500:]; entries = filter(os.path.exists, entries)'`
	app := startProbeApp(t, driver.StartBoot, "true")
	pid := callApp(t, app.instance, "/shell", startScanScript+"/tmp/control "+deleteUnreadFiles)
	if callApp(t, app.instance, "/shell", "kill -USR1 "+pid+"; cat /tmp/result; rm /tmp/result") == "False" {
		t.Skip("this kernel's tmpfs restarts a scan whose unread files were deleted")
	}
	pid = callApp(t, app.instance, "/shell", startScanScript+"/tmp/spool "+deleteUnreadFiles)
	app.resumeInstance(app.suspendInstance())
	require.Equal(t, "True", callApp(t, app.instance, "/shell", "kill -USR1 "+pid+"; cat /tmp/result"))
}

// Nothing can outlive a host's process, or reach its disk, if only the sandbox has it.
func TestFilesOfABootExistOnlyInTheSandbox(t *testing.T) {
	t.Parallel()
	name := rand.Text()
	app := startProbeApp(t, driver.StartClone, "echo key > "+name)
	require.Equal(t, "key", callApp(t, app.instance, "/shell", "cat "+name))
	upper, err := app.instance.(*instance).sandbox.OpenUpperDirectory()
	require.NoError(t, err)
	defer upper.Close()
	_, err = upper.Stat(name)
	require.NoError(t, err)
	copies, err := exec.Command("find", filepath.Dir(app.driver.layers.diskDirectory), "-name", name).Output()
	require.NoError(t, err)
	require.Empty(t, string(copies))
}

func TestResumeCanBeRepeatedAfterALackOfCapacity(t *testing.T) {
	t.Parallel()
	app := startProbeApp(t, driver.StartBoot, "true")
	bootID, suspended, limitedSpec := callApp(t, app.instance, "/", ""), app.suspendInstance(), app.spec
	limitedSpec.Limits.MaxTasks = 3
	resumed, err := suspended.Resume(t.Context(), limitedSpec)
	if app.driver.poolConfig.Cgroups != nil {
		require.ErrorIs(t, err, driver.ErrNoCapacity)
		resumed, err = suspended.Resume(t.Context(), app.spec)
	}
	require.NoError(t, err)
	require.Equal(t, bootID, callApp(t, resumed, "/", ""))
}
