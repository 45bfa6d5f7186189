//go:build linux

package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/sandbox/artifactfs"
	"cirrus.example/cirrus/internal/driver/sandbox/resourceview"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
	"cirrus.example/cirrus/internal/model/imagefs"
)

// A pooled sandbox starts in the host's generated root. For an image, the overlay that is otherwise the
// app's directory gets mounts of that root's /proc, /sys, /dev and /etc/cirrus, and then becomes the root.

var errImagesUnsupported = errors.New("this host cannot run images, which need /dev/fuse and Linux 6.15")

// listGeneratedImageFiles returns what replaces an image's own files, so that no mount or write follows a link of the image.
func listGeneratedImageFiles() map[string]imagefs.File {
	directory := imagefs.File{Mode: fs.ModeDir | 0o755, ModTime: rootfs.GeneratedTime}
	file := imagefs.File{Mode: 0o644, ModTime: rootfs.GeneratedTime}
	return map[string]imagefs.File{
		"proc": directory, "sys": directory, "dev": directory, "etc": directory, "etc/cirrus": directory,
		"etc/hostname": file, "etc/hosts": file,
		"etc/resolv.conf": {
			Mode: fs.ModeSymlink | 0o777, ModTime: rootfs.GeneratedTime, Target: rootfs.ResolverPath, Size: int64(len(rootfs.ResolverPath)),
		},
	}
}

func listImageTrees(root *imagefs.Root) []artifactfs.Tree {
	trees := []artifactfs.Tree{{Kind: artifactfs.PrivateTree, Name: root.Tree, BaseName: root.BaseTree}}
	if root.BaseTree != "" {
		trees = append(trees, artifactfs.Tree{Kind: artifactfs.BaseTree, Name: root.BaseTree})
	}
	return trees
}

// IDs returns the host's IDs for the app's users and groups. It is zero if the app
// has only userns.DefaultID, as it does without an image or on an unprivileged host.
func (s *Sandbox) IDs() userns.Range {
	if s.spec.Root.Image == nil {
		return 0
	}
	return s.slot.ids
}

// addImageRootAttributes precedes the mount of the overlay, whose root has the attributes of its upper directory.
func (s *Sandbox) addImageRootAttributes(program *syscallvm.Program) error {
	if s.IDs() != 0 {
		program.Call("set the owner of /dev/shm", unix.SYS_CHOWN, temporaryDirectory, 0, 0)
		program.Call("let every user reopen the output", unix.SYS_FCHMOD, unix.Stdout, 0o666)
	}
	program.Call("set the mode of /dev/shm", unix.SYS_CHMOD, temporaryDirectory, 0o1777)
	if s.hasRestoredRoot {
		return nil
	}
	root, err := s.pool.config.ImageReader.Lstat(s.spec.Root.Image.Tree, ".")
	if err != nil {
		return fmt.Errorf("read the image's root directory: %w", err)
	}
	if s.IDs() != 0 {
		program.Call("set the owner of the root", unix.SYS_CHOWN, upperDirectory, root.UserID, root.GroupID)
	}
	program.Call("set the mode of the root", unix.SYS_CHMOD, upperDirectory, artifactfs.ConvertPermissions(root.Mode))
	return nil
}

// addEnterImage makes the overlay the root. pivot_root would visit every thread of the machine.
// An init that has already forked keeps its root, which the app cannot reach.
func (s *Sandbox) addEnterImage(program *syscallvm.Program) {
	addBind := func(source, target string) {
		program.Call("mount "+target, unix.SYS_MOUNT, source, rootfs.AppDirectory+target, 0, unix.MS_BIND|unix.MS_REC, 0)
	}
	addBind(rootfs.ImageDeviceDirectory, "/dev")
	addBind(temporaryDirectory, rootfs.SharedMemoryDirectory)
	for _, path := range []string{"/proc", resourceview.Directory, rootfs.TerminalDirectory, rootfs.PlatformDirectory} {
		addBind(path, path)
	}
	addBind(rootfs.ImageDescriptorDirectory, "/proc/1/fd")
	for _, path := range rootfs.Devices {
		if slices.Contains(s.pool.config.BindPaths, path) { // The host could not create the device.
			addBind(path, path)
		}
	}
	program.Call("enter the image", unix.SYS_CHDIR, rootfs.AppDirectory)
	// The host then sees the app's paths without a prefix, and ".." leads nowhere even without the chroot.
	program.Call("move the image to /", unix.SYS_MOUNT, ".", "/", 0, unix.MS_MOVE, 0)
	program.Call("change the root", unix.SYS_CHROOT, ".")
	if s.spec.StartMethod != StartByRestore {
		s.addWriteHostFiles(program)
	}
}

// addBecomeImageUser applies the image's USER. Only user 0 keeps capabilities.
func addBecomeImageUser(program *syscallvm.Program, process imagefs.Process) {
	userns.AddSetGroups(program, process.Groups)
	program.Call("set the group ID", unix.SYS_SETRESGID, process.GroupID, process.GroupID, process.GroupID)
	program.Call("set the user ID", unix.SYS_SETRESUID, process.UserID, process.UserID, process.UserID)
	var capabilities uint64
	if process.UserID == 0 {
		capabilities = userns.RootCapabilities
	}
	userns.AddSetCapabilities(program, userns.Capabilities{Effective: capabilities, Permitted: capabilities})
}
