//go:build linux

package process

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/model/artifact"
)

// listWritableKernelFiles opens each file without writing to it. It omits those whose mode is 666 on every
// machine, and the limits of the instance's own IPC namespace.
const listWritableKernelFiles = `find /proc /sys -path '/proc/[0-9]*' -prune -o -type f -print 2> /dev/null | grep -v '/pressure/\|/ns_last_pid' |
	grep -vE '^/proc/sys/(kernel/(shm|sem|msg|auto_msgmni)|fs/mqueue/)' |
	while read -r path; do (: >> "$path") 2> /dev/null && echo "$path"; done; true`

func TestRootOfAnImageIsConfined(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	setuidCopy := readMember(t, "setuid/grep", "/usr/bin/busybox")
	setuidCopy.Mode = 0o4755
	root := host.addImageOnBase(artifact.ImageConfig{}, setuidCopy,
		// No mount or write may follow these.
		member{Name: "proc", Linkname: "/../tmp"}, member{Name: "dev", Linkname: "/usr"}, member{Name: "sys", Content: "a file"},
		member{Name: ".cirrus", Linkname: "/bin"}, member{Name: "etc/hosts", Linkname: "../../../etc/passwd"}, member{Name: "etc/hostname/child"})
	host.forEachStart(driver.BuildSpec{Image: root}, func(app *instance) {
		for script, expected := range map[string]string{
			"id -u; grep -E '^(Cap|NoNewPrivs|Seccomp:)' /proc/self/status | cut -f2": `^0\n0{16}\n(0+4fb\n){3}0{16}\n1\n2$`,
			"grep ^Cap /proc/1/status | cut -f2 | sort -u":                            "^0{16}$",
			"sort /proc/[0-9]*/comm":                                                  "^cirrus-init\nprobe\n(sh|sort)$",
			"ls /proc/1/root/ /proc/1/cwd/; cat /proc/1/mem /proc/1/task/1/fd/0":      "^(.*Permission denied\n?){4} error",
			"cd /../../.. && ls -d usr app; ls /dev/../.. | grep -c probe":            "^(.*No such file.*\n){2}1$",
			"cut -d' ' -f5 /proc/self/mountinfo | sort | xargs": "^/ /.cirrus /dev/full /dev/null /dev/pts /dev/shm /dev/tty /dev/urandom /dev/zero " +
				"/proc /proc/1/environ /proc/1/fd /proc/cpuinfo /proc/locks /proc/meminfo /proc/stat /sys$",
			"grep -c ^root /etc/passwd; grep -c localhost /etc/hosts": "^1\n1$",
			listWritableKernelFiles:                                   "^(/proc/sys/kernel/pid_max)?$", // that of the sandbox
			"chmod 444 /proc/net/tcp":                                 "not permitted",
			"chown 0 /proc/net/tcp":                                   "not permitted",
			"chmod 666 /dev/null /proc/self/fd/0":                     "^(.*Read-only file system\n?){2} error",
			"touch /sys/file /.cirrus/file /proc/1/fd/9":              "^(.*Read-only file system\n?){3} error",
			"mknod /null c 1 3":                                       "not permitted",
			"mount -t tmpfs tmpfs /run":                               "(?i)permission denied",
			"mount -o remount,suid /":                                 "(?i)permission denied",
			"chroot /run":                                             "not permitted",
			"hostname other":                                          "not permitted",
			"ip link set lo mtu 1500":                                 "not permitted",
			"su web -c '/setuid/grep Uid /proc/self/status'":          `^Uid:(\t33){4}$`,
			"chown 65536 /probe":                                      "Invalid argument",
			"head -c 450000000 /dev/zero > /file; rm /file":           "No space left|I/O error",
		} {
			assert.Regexp(t, expected, callApp(t, app, "/shell", script), script)
		}
		for _, test := range []struct {
			call     []any
			expected unix.Errno
		}{
			{[]any{unix.SYS_KILL, os.Getpid(), 0}, unix.ESRCH},
			{[]any{unix.SYS_UNSHARE, unix.CLONE_NEWNET}, unix.EPERM},
			{[]any{unix.SYS_UNSHARE, unix.CLONE_NEWNS}, unix.EPERM},
			{[]any{unix.SYS_CLONE, unix.CLONE_NEWUSER}, unix.ENOSPC},
			{[]any{unix.SYS_PTRACE}, unix.EPERM},
			{[]any{unix.SYS_BPF}, unix.EPERM},
			{[]any{unix.SYS_OPEN_BY_HANDLE_AT}, unix.EPERM},
			{[]any{unix.SYS_MQ_OPEN}, unix.ENOSYS},
			{[]any{unix.SYS_SOCKET, unix.AF_PACKET, unix.SOCK_DGRAM}, unix.EAFNOSUPPORT},
			{[]any{unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_RAW}, unix.EPROTONOSUPPORT},
		} {
			assert.Equal(t, strconv.Itoa(int(test.expected)), callApp(t, app, "/syscall", fmt.Sprint(test.call...)), "system call %v", test.call)
		}
	})
}

func TestProjectsOnOneBaseSeeNothingOfEachOther(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	startProject := func(name string) *instance {
		root := host.addImageOnBase(artifact.ImageConfig{}, member{Name: "srv/" + name, Content: name})
		return host.startInstance(host.buildImageSnapshot(driver.BuildSpec{Project: name, Image: root, StartMode: driver.StartBoot}))
	}
	first, second := startProject("first"), startProject("second")
	require.Equal(t, first.origin.spec.Image.BaseTree, second.origin.spec.Image.BaseTree)
	require.NotEqual(t, first.sandbox.IDs(), second.sandbox.IDs())

	const describe = `cat /etc/group; stat -c '%n %a %u %h %X %Y %Z' /etc/group /etc/passwd /bin/vi /probe
		ls /srv /tmp /dev/shm /dev/pts; cat /proc/locks`
	before := callApp(t, second, "/shell", describe)
	require.NotContains(t, before, "first")
	require.Equal(t, "locked", callApp(t, first, "/lock", "/probe"))
	assertOutputs(t, first, map[string]string{
		"cat /etc/passwd > /dev/null && echo first >> /etc/group && chown 7 /bin/busybox && rm /bin/vi && touch /tmp/first /dev/shm/first": "",
	})
	require.Equal(t, before, callApp(t, second, "/shell", describe))
	require.Equal(t, "locked", callApp(t, second, "/lock", "/probe"))
	require.NotContains(t, callApp(t, second, "/shell", "cat /proc/self/mountinfo"), second.origin.spec.Image.BaseTree)
}

func TestSlotOfAnImagesRootHoldsNothingForTheNextInstance(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	imageSpec := host.buildImageSnapshot(driver.BuildSpec{Image: host.addImageOnBase(artifact.ImageConfig{}), StartMode: driver.StartClone})
	directorySpec := buildSnapshot(t, host.Driver, driver.BuildSpec{StartMode: driver.StartClone})
	const describe = `id -u; grep ^Cap /proc/self/status; ls /dev/shm/; stat -c '%n %a %u' /proc/net/* /dev/pts /dev/pts/ptmx /tmp; stat -Lc %a /proc/$PPID/fd/1`
	const change = "chmod 0 /proc/net/* /dev/pts /dev/pts/ptmx /tmp /proc/$PPID/fd/1; touch /dev/shm/earlier"
	runOnce := func(spec driver.RestoreSpec, script string) (namespace, output string) {
		app := host.startInstance(spec)
		namespace, output = callApp(t, app, "/shell", "readlink /proc/self/ns/net"), callApp(t, app, "/shell", script)
		app.Stop(0)
		require.NoError(t, waitForExit(t, app))
		return namespace, output
	}
	_, expected := runOnce(directorySpec, describe)
	usedNamespaces := map[string]bool{}
	for attempt := 0; ; attempt++ {
		require.Less(t, attempt, 100, "slots must be reused")
		for range 1 + attempt%2 { // A strict alternation would give each app its own slot.
			namespace, _ := runOnce(imageSpec, change)
			usedNamespaces[namespace] = true
		}
		namespace, output := runOnce(directorySpec, describe)
		require.Equal(t, expected, output)
		if usedNamespaces[namespace] {
			return
		}
	}
}
