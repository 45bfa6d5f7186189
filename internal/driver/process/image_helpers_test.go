//go:build linux

package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
)

type member = imagefstest.Member

// imageHost is a driver with the images that it can run.
type imageHost struct {
	*testing.T
	*Driver
	store *imagefstest.Store
}

func startImageHost(t *testing.T) imageHost {
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	store := &imagefstest.Store{}
	return imageHost{t, startDriver(t, Config{ImageReader: store}), store}
}

func startPrivilegedImageHost(t *testing.T) imageHost {
	host := startImageHost(t)
	if !host.poolConfig.IsPrivileged {
		t.Skip("needs root")
	}
	return host
}

func readMember(t *testing.T, name, sourcePath string) member {
	content, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	return member{Name: name, Content: string(content)}
}

func readProbeMember(t *testing.T) member {
	return readMember(t, "probe", filepath.Join(os.Getenv(artifactVariable), "probe"))
}

// listBaseMembers returns a small distribution: the static BusyBox, /probe and a few users.
func listBaseMembers(t *testing.T) []member {
	members := []member{
		readMember(t, "bin/busybox", "/usr/bin/busybox"), readProbeMember(t),
		{Name: "tmp/", Mode: 0o1777}, {Name: "run/"}, {Name: "root/", Mode: 0o700},
		{Name: "etc/passwd", Mode: 0o644, Content: "root:x:0:0::/root:/bin/sh\nweb:x:33:34::/srv:/bin/sh\n"},
		{Name: "etc/group", Mode: 0o644, Content: "root:x:0:\nweb:x:34:\nextra:x:500:web\n"},
	}
	commands, err := exec.Command("/usr/bin/busybox", "--list").Output()
	require.NoError(t, err)
	for command := range strings.FieldsSeq(string(commands)) {
		if command != "busybox" {
			members = append(members, member{Name: "bin/" + command, Linkname: "busybox"})
		}
	}
	return members
}

// addImage publishes the first baseLayerCount of layers.
func (h imageHost) addImage(config artifact.ImageConfig, baseLayerCount int, layers ...[]member) *imagefs.Root {
	var archives [][]byte
	for _, members := range layers {
		archives = append(archives, imagefstest.EncodeLayer(h, members...))
	}
	root, err := h.store.BuildRoot(h.store.ImportImage(h, config, baseLayerCount, archives...))
	require.NoError(h, err)
	return root
}

// addImageOnBase publishes the result of listBaseMembers, and adds a private layer.
func (h imageHost) addImageOnBase(config artifact.ImageConfig, members ...member) *imagefs.Root {
	return h.addImage(config, 1, listBaseMembers(h.T), slices.Clone(members))
}

// buildImageSnapshot runs /probe unless spec has a command.
func (h imageHost) buildImageSnapshot(spec driver.BuildSpec) driver.RestoreSpec {
	h.Helper()
	if spec.Command == nil {
		spec.Command = []string{"/probe"}
	}
	restoreSpec := buildSnapshot(h, h.Driver, spec)
	restoreSpec.Image, restoreSpec.ArtifactDirectory = spec.Image, ""
	return restoreSpec
}

func (h imageHost) startInstance(spec driver.RestoreSpec) *instance {
	h.Helper()
	return restoreSnapshot(h, h.Driver, spec).(*instance)
}

func (h imageHost) suspendAndResume(app *instance, spec driver.RestoreSpec) *instance {
	h.Helper()
	suspended, err := app.Suspend(h.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }})
	require.NoError(h, err)
	require.NoError(h, waitForExit(h, app))
	resumed, err := suspended.Resume(h.Context(), spec)
	require.NoError(h, err)
	return resumed.(*instance)
}

// runAsUserWithFUSE reruns t as a user without privileges, in a mount namespace whose /dev/fuse all users may open.
func runAsUserWithFUSE(t *testing.T) {
	const nobody = 65534
	const script = `mount -t tmpfs devices "$0" && cp -a /dev/fuse "$0" && chmod 666 "$0/fuse" && mount --bind "$0/fuse" /dev/fuse &&
		exec setpriv --reuid "$1" --regid "$1" --clear-groups /proc/self/fd/3 "$2" "$3" "$4"`
	executable, err := os.Open("/proc/self/exe")
	require.NoError(t, err)
	defer executable.Close()
	command := sandboxtest.NewChildCommand(t)
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", script, t.TempDir(), strconv.Itoa(nobody)}, command.Args[1:]...)
	command.Dir, command.Env, command.ExtraFiles = "/", append(command.Env, "TMPDIR=/tmp"), []*os.File{executable}
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	sandboxtest.RunChild(t, command)
}
