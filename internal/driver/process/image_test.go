//go:build linux

package process

import (
	"archive/tar"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/model/artifact"
)

func assertOutputs(t *testing.T, app driver.Instance, expectedOutputs map[string]string) {
	t.Helper()
	for script, expected := range expectedOutputs {
		assert.Equal(t, expected, callApp(t, app, "/shell", script), script)
	}
}

// forEachStart calls check with a booted, a resumed and a cloned instance of the same spec.
func (h imageHost) forEachStart(spec driver.BuildSpec, check func(app *instance)) {
	spec.StartMode = driver.StartBoot
	restoreSpec := h.buildImageSnapshot(spec)
	booted := h.startInstance(restoreSpec)
	check(booted)
	check(h.suspendAndResume(booted, restoreSpec))
	spec.StartMode = driver.StartClone
	clone := h.startInstance(h.buildImageSnapshot(spec))
	require.NotNil(h, clone.sandbox.Memory(), "the instance has booted")
	check(clone)
}

func TestImageIsTheRoot(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{User: "web", WorkingDirectory: "/srv/link"},
		member{Name: "./", Mode: 0o775, GroupID: 7},
		member{Name: "srv/data/", Mode: 0o2750, UserID: 33, GroupID: 500, ModTime: 1000},
		member{Name: "srv/data/first", Content: "text", Mode: 0o4640, UserID: 65535, GroupID: 34, ModTime: 2000},
		member{Name: "srv/data/second", Linkname: "srv/data/first", Typeflag: tar.TypeLink},
		member{Name: "srv/data/fifo", Typeflag: tar.TypeFifo, Mode: 0o600},
		member{Name: "srv/link", Linkname: "/srv/data"},
		member{Name: "tmp/deployed", Content: "deployed"},
		member{Name: "bin/.wh.vi"},
	)
	host.forEachStart(driver.BuildSpec{Image: root, Port: 80, Environment: []string{"PATH=/bin", "NAME=value"}}, func(app *instance) {
		assertOutputs(t, app, map[string]string{
			"id":                                   "uid=33(web) gid=34(web) groups=34(web),500(extra)",
			"pwd -P":                               "/srv/data",
			`echo "$HOME $PATH $PORT $NAME:$LANG"`: "/srv /bin 80 value:",
			"ls /":                                 "bin\ndev\netc\nprobe\nproc\nroot\nrun\nsrv\nsys\ntmp",
			"ls /etc":                              "group\nhostname\nhosts\npasswd\nresolv.conf",
			"stat -c '%a %u %g' / /dev/shm":        "775 0 7\n1777 0 0",
			"stat -c '%a %u %g %Y %h' first":       "4640 65535 34 2000 2",
			"stat -c '%a %u %g %Y' .":              "2750 33 500 1000",
			"stat -c %F fifo":                      "fifo",
			"test first -ef second && cat second":  "text",
			"cat /tmp/deployed":                    "deployed",
			"ls /bin | grep -cx 'vi\\|cat'; test ! -e /bin/vi":                 "1",
			"touch /file 2>&1; true":                                           "touch: /file: Permission denied",
			"grep CapEff /proc/self/status":                                    "CapEff:\t0000000000000000",
			"hostname | cmp - /etc/hostname && grep -c $(hostname) /etc/hosts": "1",
			"grep -c nameserver /etc/resolv.conf":                              "1",
			"echo text > /proc/$PPID/fd/1 && head -c 3 /dev/zero | wc -c":      "3",
			"test -c /dev/ptmx && grep MemTotal /proc/meminfo":                 "MemTotal:         524288 kB",
		})
	})
}

func TestImageKeepsTheAttributesOfItsRoot(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	command := []string{"sh", "-c", "chown web:extra / && chmod 1770 / && touch -d @1000 / && exec su web -c /probe"}
	host.forEachStart(driver.BuildSpec{Image: host.addImageOnBase(artifact.ImageConfig{}), Command: command}, func(app *instance) {
		assertOutputs(t, app, map[string]string{"stat -c '%a %u %g %Y' / && test -w /": "1770 33 500 1000"})
	})
}

func TestImageCommandStartsAsInAContainer(t *testing.T) {
	t.Parallel()
	host := startImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{}, member{Name: "first/probe", Mode: 0o644}, member{Name: "second/probe/"})
	spec := driver.BuildSpec{Image: root, StartMode: driver.StartBoot, Command: []string{"probe"}, Environment: []string{"PATH=/first:/second:/bin:/"}}
	app := host.startInstance(host.buildImageSnapshot(spec))
	assertOutputs(t, app, map[string]string{"tr '\\0' '\\n' < /proc/$PPID/environ | grep HOSTNAME": "HOSTNAME=" + app.sandbox.Hostnames().Own})
}

func TestImageKeepsItsChangesToTheHostsFile(t *testing.T) {
	t.Parallel()
	host := startImageHost(t)
	command := []string{"sh", "-c", "printf '192.0.2.1 database' >> /etc/hosts && hostname > /boot-name && exec /probe"}
	host.forEachStart(driver.BuildSpec{Image: host.addImageOnBase(artifact.ImageConfig{}), Command: command}, func(app *instance) {
		assertOutputs(t, app, map[string]string{
			"grep database /etc/hosts": "192.0.2.1 database",
			"for name in $(cat /boot-name /etc/hostname); do grep -c ^127.*$name /etc/hosts; done": "1\n1",
			"cat /etc/hostname": app.sandbox.Hostnames().Own,
		})
	})
}

func TestImageCanLogThroughTheDescriptorsOfProcessOne(t *testing.T) {
	t.Parallel()
	host := startImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{User: "web"}, member{Name: "var/log/app", Linkname: "/proc/1/fd/1"})
	spec := host.buildImageSnapshot(driver.BuildSpec{Image: root, Command: []string{"sh", "-c", "exec /probe 7> /var/log/app"}})
	var output outputTail
	spec.Log = output.writeChunk
	app := host.startInstance(spec)
	assertOutputs(t, app, map[string]string{"echo kept >&7; echo reopened > /proc/1/fd/2": ""})
	app.Stop(testTimeout)
	require.NoError(t, waitForExit(t, app))
	require.Contains(t, output.String(), "kept\nreopened\n")
}

func TestRootOfAnImageCanChangeDevAndEtc(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	const script = `ln -s /tmp/log /dev/log && mkdir /dev/net && chmod -R g+w /etc && chown -R web /etc &&
		echo 'options ndots:2' >> /etc/resolv.conf && exec /probe`
	root := host.addImageOnBase(artifact.ImageConfig{}, member{Name: "dev/null", Content: "a file"}, member{Name: "dev/shm", Linkname: "/bin"})
	host.forEachStart(driver.BuildSpec{Image: root, Command: []string{"sh", "-c", script}}, func(app *instance) {
		assertOutputs(t, app, map[string]string{
			"readlink /dev/log; ls /dev/net /dev/null/ 2> /dev/null; stat -c %F /dev/null /dev/shm": "/tmp/log\n/dev/net:\ncharacter special file\ndirectory",
			"stat -c '%a %U' /etc/resolv.conf":                "664 web",
			"grep -c 'nameserver\\|ndots:2' /etc/resolv.conf": "2",
		})
	})
}

func TestImageCanWriteThreeQuartersOfItsMemoryLimit(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{})
	spec := host.buildImageSnapshot(driver.BuildSpec{Image: root, StartMode: driver.StartBoot})
	for memoryBytes, expected := range map[int64]string{128 << 20: "65536 65536", 512 << 20: "98304 98304", 2 << 30: "393216 393216"} {
		spec.Limits.MemoryBytes = memoryBytes
		assertOutputs(t, host.startInstance(spec), map[string]string{"stat -f -c '%b %c' /": expected}) // pages and inodes
	}
}

func TestHardLinksOfAnImageHaveOneInodeNumber(t *testing.T) {
	t.Parallel()
	host := startImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{},
		member{Name: "fifo", Typeflag: tar.TypeFifo}, member{Name: "fifo-link", Linkname: "fifo", Typeflag: tar.TypeLink},
		member{Name: "symlink", Linkname: "probe"}, member{Name: "symlink-link", Linkname: "symlink", Typeflag: tar.TypeLink})
	app := host.startInstance(host.buildImageSnapshot(driver.BuildSpec{Image: root, StartMode: driver.StartBoot}))
	assertOutputs(t, app, map[string]string{"stat -c %i /fifo* /symlink* | uniq -c | awk '{ print $1 }'": "2\n2"})
}

func TestImageReadsTheEnvironmentOfProcessOne(t *testing.T) {
	t.Parallel()
	host := startImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{User: "web"})
	host.forEachStart(driver.BuildSpec{Image: root, Environment: []string{"NAME=value"}}, func(app *instance) {
		assertOutputs(t, app, map[string]string{"tr '\\0' '\\n' < /proc/1/environ | grep ^NAME": "NAME=value"})
	})
}

func TestImageNeedsNothingButItsExecutable(t *testing.T) {
	t.Parallel()
	host := startImageHost(t)
	root := host.addImage(artifact.ImageConfig{User: "65532:65532"}, 0, []member{readProbeMember(t)})
	var bootIDs []string
	host.forEachStart(driver.BuildSpec{Image: root}, func(app *instance) {
		bootIDs = append(bootIDs, callApp(t, app, "/", ""))
		require.Contains(t, callApp(t, app, "/shell", "true"), "/bin/sh: no such file")
	})
	require.Equal(t, bootIDs[0], bootIDs[1])
}

func TestChangesToAnImageSurviveCheckpointsAndReachNoOtherInstance(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{}, member{Name: "srv/replaced/old"}, member{Name: "srv/owned", UserID: 33})
	const change = `set -e
		for directory in /var/new /dev/shm; do
			mkdir -p $directory/private && cd $directory
			echo text > private/file && ln private/file link && ln -s link symlink && mkfifo fifo
			chown 33:34 private/file fifo && chown -h 44:45 symlink && chown 55:56 private
			chmod 6750 link && chmod 3500 private
		done
		echo more >> /srv/owned && rm -r /bin/vi /srv/replaced && mkdir /srv/replaced && chmod 000 /etc/group
		cd / && exec /probe`
	const describe = `find /var /srv /dev/shm /etc/group /bin/v* | sort | xargs stat -c '%n %F %a %u %g'
		stat -c %h /var/new/link /dev/shm/link; cat /var/new/symlink /dev/shm/symlink /srv/owned`
	var descriptions []string
	host.forEachStart(driver.BuildSpec{Image: root, Command: []string{"sh", "-c", change}}, func(app *instance) {
		descriptions = append(descriptions, callApp(t, app, "/shell", describe))
	})
	require.Contains(t, descriptions[0], "/dev/shm/link regular file 6750 33 34")
	require.Equal(t, descriptions[0], descriptions[1], "resumed")
	require.Equal(t, descriptions[0], descriptions[2], "cloned")

	unchanged := host.startInstance(host.buildImageSnapshot(driver.BuildSpec{Image: root, StartMode: driver.StartBoot}))
	assertOutputs(t, unchanged, map[string]string{"ls /srv/replaced /bin/vi; ls /dev/shm; cat /srv/owned": "/bin/vi\n\n/srv/replaced:\nold"})
}

// describeCredentials returns the IDs and capabilities of the threads of /state, and the owners of their open files.
func describeCredentials(t *testing.T, app *instance) map[string]string {
	initPID, err := app.sandbox.ReadInitPID()
	require.NoError(t, err)
	hostID := regexp.MustCompile(`\b\d{10}\b`)
	convertIDs := func(text string) string {
		return hostID.ReplaceAllStringFunc(text, func(word string) string {
			var id uint32
			_, _ = fmt.Sscan(word, &id)
			return fmt.Sprint(app.sandbox.IDs().ConvertToSandbox(id))
		})
	}
	description := map[string]string{"socket": callApp(t, app, "/shell", "stat -c '%a %u %g' /run/socket")}
	for _, pid := range listDescendants(initPID) {
		if name, _ := procfs.ReadText(pid, "comm"); name != "state\n" {
			continue
		}
		threadIDs, err := procfs.ListNumbers(pid, "task")
		require.NoError(t, err)
		var prefix string
		for _, threadID := range threadIDs {
			status, err := procfs.ReadFields(threadID, "status")
			require.NoError(t, err)
			for _, key := range []string{"Uid", "Gid", "Groups", "CapInh", "CapPrm", "CapEff", "CapBnd", "CapAmb"} {
				description[fmt.Sprint(status.GetInt("NSpid"), " ", key)] = convertIDs(strings.Join(status.GetAll(key), " "))
			}
			prefix = fmt.Sprint(status.GetInt("NStgid"), " ")
		}
		var directory, file unix.Stat_t // The second belongs to root unless the process is dumpable.
		require.NoError(t, unix.Stat(procfs.FormatPath(pid, ""), &directory))
		require.NoError(t, unix.Stat(procfs.FormatPath(pid, "status"), &file))
		description[prefix+"dumpable"] = fmt.Sprint(directory.Uid == file.Uid)
		numbers, err := procfs.ListNumbers(pid, "fd")
		require.NoError(t, err)
		for _, number := range numbers {
			require.NoError(t, unix.Stat(procfs.FormatPath(pid, fmt.Sprint("fd/", number)), &file))
			if file.Mode&unix.S_IFMT != unix.S_IFSOCK {
				description[fmt.Sprint(prefix, "descriptor ", number)] = convertIDs(fmt.Sprintf("%o %d %d", file.Mode, file.Uid, file.Gid))
			}
		}
	}
	return description
}

// The program is linked with musl, so this also covers that C library.
func TestCredentialsSurviveCheckpoints(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	executable := filepath.Join(t.TempDir(), "state")
	output, err := exec.Command("musl-gcc", "-o", executable, "testdata/credentials/state.c").CombinedOutput()
	require.NoError(t, err, "%s", output)
	const loaderPath = "lib/ld-musl-x86_64.so.1"
	root := host.addImageOnBase(artifact.ImageConfig{},
		readMember(t, "state", executable), readMember(t, loaderPath, "/"+loaderPath), member{Name: "root/secret", Content: "secret", Mode: 0o600})
	command := []string{"sh", "-c", "mkfifo /run/ready; /state > /run/ready & read -r line < /run/ready && exec /probe"}
	var descriptions []map[string]string
	host.forEachStart(driver.BuildSpec{Image: root, Command: command}, func(app *instance) {
		descriptions = append(descriptions, describeCredentials(t, app))
	})
	require.Equal(t, "660 33 34", descriptions[0]["socket"])
	for _, expected := range []string{"11\t12\t13\t12", "0\t0\t0\t22", "65535 5", "0000000000000420", "100640 65535 33"} {
		require.Contains(t, fmt.Sprint(descriptions[0]), expected)
	}
	require.Equal(t, descriptions[0], descriptions[1], "resumed")
	require.Equal(t, descriptions[0], descriptions[2], "cloned")
}

func TestImageGetsItsStopSignalAfterAChangeOfUser(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	script := `trap 'echo "user $(id -u) received SIGUSR1"; kill $!; exit' USR1; /probe & wait`
	root := host.addImageOnBase(artifact.ImageConfig{StopSignal: "SIGUSR1"}, member{Name: "srv/start", Content: script})
	spec := host.buildImageSnapshot(driver.BuildSpec{Image: root, Command: []string{"su", "web", "/srv/start"}, StartMode: driver.StartBoot})
	var output outputTail
	spec.Log = output.writeChunk
	app := host.suspendAndResume(host.startInstance(spec), spec)
	app.Stop(testTimeout)
	require.NoError(t, waitForExit(t, app))
	require.Contains(t, output.String(), "user 33 received SIGUSR1")
}

func TestSnapshotOfAnImageDoesNotDependOnTheHostsFiles(t *testing.T) {
	t.Parallel()
	host := startImageHost(t)
	// The image has a file with the path, size and time of one of the host.
	const path = "/usr/bin/busybox"
	info, err := os.Stat(path)
	require.NoError(t, err)
	twin := readMember(t, path[1:], path)
	twin.ModTime = info.ModTime().Unix()
	root := host.addImageOnBase(artifact.ImageConfig{}, twin)
	spec := host.buildImageSnapshot(driver.BuildSpec{Image: root, Command: []string{path, "sh", "-c", "/probe; true"}, StartMode: driver.StartClone})
	require.NoError(t, os.WriteFile(filepath.Join(host.poolConfig.RootDirectory, "etc/upgraded"), nil, 0o644))
	require.False(t, host.IsOutdated(spec.Snapshot))

	suspended, err := host.startInstance(spec).Suspend(t.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }})
	require.NoError(t, err)
	defer suspended.Discard()
	require.Empty(t, suspended.(*suspendedInstance).systemFiles)
}

func TestImageRunsAsTheOnlyUserOfAnUnprivilegedHost(t *testing.T) {
	t.Parallel()
	if os.Geteuid() == 0 {
		runAsUserWithFUSE(t)
		return
	}
	host := startImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{User: "web"}, member{Name: "root/secret", Content: "text", Mode: 0o600, UserID: 7})
	command := []string{"sh", "-c", "echo more >> /root/secret && mkdir /new && exec /probe"}
	host.forEachStart(driver.BuildSpec{Image: root, Command: command, Port: 80}, func(app *instance) {
		assertOutputs(t, app, map[string]string{
			"id -u; stat -c %u /new /bin/busybox": "1000\n1000\n1000",
			"cat /root/secret":                    "textmore",
			"kill -0 1 && echo permitted":         "permitted",
			"head -c 3 /dev/urandom | wc -c":      "3",
		})
	})
}

func TestHostWithoutTheArtifactFilesystemRefusesImages(t *testing.T) {
	t.Parallel()
	host := startImageHost(t)
	spec := completeSpec(t, driver.BuildSpec{Image: host.addImage(artifact.ImageConfig{}, 0, []member{readProbeMember(t)})})
	d, err := New(Config{StateDirectory: t.TempDir(), AllowPartialIsolation: true, ImageReader: host.store})
	require.NoError(t, err)
	defer d.Close()
	require.ErrorContains(t, d.BuildSnapshot(t.Context(), spec), "this host cannot run images")
}
