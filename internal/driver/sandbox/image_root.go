//go:build linux

package sandbox

import (
	"context"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/sandbox/artifactfs"
	"cirrus.example/cirrus/internal/driver/sandbox/resourceview"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
	"cirrus.example/cirrus/internal/model/imagefs"
)

// A pooled sandbox starts in the host's generated root. For an image, the overlay that is otherwise the
// app's directory gets mounts of that root's boundDirectories and devices, and then becomes the root.

// CanRunImages reports whether a Root may have an Image.
func (p *Pool) CanRunImages() bool { return p.artifacts != nil && p.config.ImageReader != nil }

var boundDirectories = []string{"/proc", resourceview.Directory, rootfs.TerminalDirectory, rootfs.PlatformDirectory}

// listGeneratedImageFiles returns what replaces an image's own files, so that no mount or write follows a link of the image.
func listGeneratedImageFiles() map[string]imagefs.File {
	directory := imagefs.File{Mode: fs.ModeDir | 0o755, ModTime: rootfs.GeneratedTime}
	file := imagefs.File{Mode: 0o644, ModTime: rootfs.GeneratedTime}
	files := map[string]imagefs.File{}
	for _, path := range append([]string{"/dev", "/etc", rootfs.SharedMemoryDirectory}, boundDirectories...) {
		files[path[1:]] = directory
	}
	for _, path := range append([]string{hostnamePath, hostsPath, resolverPath}, rootfs.Devices...) {
		files[path[1:]] = file
	}
	for path, target := range rootfs.DeviceLinks {
		files[path[1:]] = imagefs.File{Mode: fs.ModeSymlink | 0o777, ModTime: rootfs.GeneratedTime, Target: target, Size: int64(len(target))}
	}
	return files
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
	addBind(temporaryDirectory, rootfs.SharedMemoryDirectory)
	for _, path := range slices.Concat(boundDirectories, rootfs.Devices) {
		addBind(path, path)
	}
	addBind(rootfs.ImageInitDirectory+"/fd", "/proc/1/fd")
	addBindSymlink(program, rootfs.ImageInitDirectory+"/environ", rootfs.AppDirectory+"/proc/1/environ")
	program.Call("enter the image", unix.SYS_CHDIR, rootfs.AppDirectory)
	// The host then sees the app's paths without a prefix, and ".." leads nowhere even without the chroot.
	program.Call("move the image to /", unix.SYS_MOUNT, ".", "/", 0, unix.MS_MOVE, 0)
	program.Call("change the root", unix.SYS_CHROOT, ".")
	if s.spec.StartMethod != StartByRestore {
		s.addWriteHostFiles(program)
	}
}

// addBindSymlink mounts the symbolic link source itself, which mount would follow if it were given the path.
func addBindSymlink(program *syscallvm.Program, source, target string) {
	const descriptor = image.InheritedDescriptorLimit - 1 // above those that the stub has received
	link := program.CallResult("open "+source, unix.SYS_OPEN, source, unix.O_PATH|unix.O_NOFOLLOW)
	program.Call("duplicate a descriptor", unix.SYS_DUP3, link, descriptor, 0)
	program.Call("mount "+target, unix.SYS_MOUNT, fmt.Sprint("/proc/self/fd/", descriptor), target, 0, unix.MS_BIND, 0)
	addClose(program, link, descriptor)
}

// prepareForImage precedes the extraction of a restore's files. The IPC namespace is not
// that of init, which needs none, and it ends with the app's last process.
func (s *Sandbox) prepareForImage(ctx context.Context) error {
	program := syscallvm.NewProgram()
	program.Call("create an IPC namespace", unix.SYS_UNSHARE, unix.CLONE_NEWIPC)
	// A change of a file's owner or mode copies the whole file, and entrypoints make those to large trees.
	options := formatScratchOptions(max(ScratchBytes, s.spec.Limits.MemoryBytes/4*3))
	program.Call("resize the scratch filesystem", unix.SYS_MOUNT, 0, rootfs.ScratchDirectory, 0, unix.MS_REMOUNT|scratchFlags, options)
	_, err := s.channel.Run(ctx, program)
	return err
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
