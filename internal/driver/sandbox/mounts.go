//go:build linux

package sandbox

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/artifactfs"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// ScratchBytes bounds the files that one sandbox writes, in all of its writable directories together.
// An image with much memory may write more, but no checkpoint saves more.
const ScratchBytes = 256 << 20

const scratchFlags = unix.MS_NOSUID | unix.MS_NODEV

func formatScratchOptions(sizeBytes int64) string {
	const bytesPerInode = 4096
	return fmt.Sprintf("size=%d,nr_inodes=%d", sizeBytes, sizeBytes/bytesPerInode)
}

// maxTerminalCount bounds one sandbox's share of the machine's kernel.pty.max.
const maxTerminalCount = 64

// Directories in the root of the scratch filesystem, which the app cannot reach.
const (
	upperDirectory     = "upper"
	workDirectory      = "work"
	temporaryDirectory = "tmp"
)

func addMountProc(program *syscallvm.Program, target string) {
	program.Call(stepMountProc, unix.SYS_MOUNT, "proc", target, "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, 0)
}

func addMountTerminals(program *syscallvm.Program) {
	options := fmt.Sprintf("ptmxmode=666,mode=620,max=%d", maxTerminalCount)
	program.Call(stepMountTerminals, unix.SYS_MOUNT, "devpts", rootfs.TerminalDirectory, "devpts", unix.MS_NOSUID|unix.MS_NOEXEC, options)
}

func addSetMountAttributes(program *syscallvm.Program, directory any, path string, flags, attributes int) {
	program.Call("make a mount read-only", unix.SYS_MOUNT_SETATTR, directory, path, flags,
		program.Words(attributes, 0, 0, 0), unix.MOUNT_ATTR_SIZE_VER0)
}

// addMountScratch mounts a tmpfs and covers it with one of its subdirectories.
// Its root remains reachable only as the stub's working directory.
func addMountScratch(program *syscallvm.Program) {
	program.Call("mount the scratch filesystem", unix.SYS_MOUNT, "scratch", rootfs.ScratchDirectory, "tmpfs", scratchFlags, formatScratchOptions(ScratchBytes))
	program.Call("enter the scratch filesystem", unix.SYS_CHDIR, rootfs.ScratchDirectory)
	for _, name := range []string{upperDirectory, workDirectory, temporaryDirectory} {
		program.Call("create a scratch directory", unix.SYS_MKDIR, name, 0o755)
	}
	program.Call("bind the temporary directory", unix.SYS_MOUNT, temporaryDirectory, rootfs.ScratchDirectory, 0, unix.MS_BIND, 0)
}

func (s *Sandbox) openHostLayer(directory string) (int, error) {
	return s.pool.access.openLayer(s.slot, false, unix.AT_FDCWD, directory)
}

// openTreeLayer reads a directory directly if the pool has no artifact file system.
func (s *Sandbox) openTreeLayer(tree artifactfs.Tree) (int, error) {
	if s.pool.artifacts == nil {
		return s.openHostLayer(tree.Name)
	}
	descriptor, err := s.pool.artifacts.OpenTree(tree)
	if err != nil {
		return -1, err
	}
	defer unix.Close(descriptor)
	return s.pool.access.openLayer(s.slot, tree.Kind != artifactfs.DirectoryTree, descriptor, "")
}

// openLayers returns the lower layers of the overlay, uppermost first, also after an error.
func (s *Sandbox) openLayers() (descriptors []int, err error) {
	root := s.spec.Root
	trees := []artifactfs.Tree{{Kind: artifactfs.DirectoryTree, Name: root.ArtifactDirectory}}
	if root.Image != nil {
		if !s.pool.CanRunImages() {
			return nil, driver.ErrImagesUnsupported
		}
		trees = listImageTrees(root.Image)
	}
	if root.ExtraLayer != "" {
		descriptor, err := s.openHostLayer(root.ExtraLayer)
		if err != nil {
			return nil, fmt.Errorf("mount %s: %w", root.ExtraLayer, err)
		}
		descriptors = append(descriptors, descriptor)
	}
	for _, tree := range trees {
		descriptor, err := s.openTreeLayer(tree)
		if err != nil {
			return descriptors, fmt.Errorf("mount %s: %w", tree.Name, err)
		}
		descriptors = append(descriptors, descriptor)
	}
	if s.pool.artifacts != nil {
		s.addToBudget(trees[0].Name)
	}
	return descriptors, nil
}

func (s *Sandbox) addToBudget(treeName string) {
	removeInstance, removeUsers := s.pool.artifacts.AddInstance(treeName, s.cpuMillicores), func() {}
	if s.IDs() != 0 {
		removeUsers = s.pool.artifacts.AddUsers(s.IDs(), treeName)
	}
	s.treeName, s.releaseArtifact = treeName, func() {
		removeUsers()
		removeInstance()
	}
}

// DisableLookupThrottle is artifactfs.Filesystem.AddBoot. enableThrottle must precede Release.
func (s *Sandbox) DisableLookupThrottle() (enableThrottle func()) {
	if s.pool.artifacts == nil {
		return func() {}
	}
	return s.pool.artifacts.AddBoot(s.treeName)
}

func (s *Sandbox) mountRoot(ctx context.Context) error {
	program := syscallvm.NewProgram()
	trees, err := s.addMountRoot(program)
	if err != nil {
		return err
	}
	defer closeDescriptors(trees)
	_, err = s.channel.Run(ctx, program, trees...)
	return err
}

// addMountRoot mounts a writable overlay as the app's directory or as the root, and enters
// it. The caller sends the returned descriptors with program, and then closes them.
func (s *Sandbox) addMountRoot(program *syscallvm.Program) ([]int, error) {
	isImage := s.spec.Root.Image != nil
	descriptors, err := s.openLayers()
	if err == nil && isImage {
		err = s.addImageRootAttributes(program)
	}
	if err != nil {
		closeDescriptors(descriptors)
		return nil, err
	}
	program.Call("set the host name", unix.SYS_SETHOSTNAME, s.hostnames.Own, len(s.hostnames.Own))
	s.addMountView(program)
	names := make([]string, len(descriptors))
	for index := range descriptors {
		names[index] = "layer" + strconv.Itoa(index)
		program.Call("create a layer's mount point", unix.SYS_MKDIR, names[index], 0o755)
		program.Call("attach a layer", unix.SYS_MOVE_MOUNT, syscallvm.Received(index), "", unix.AT_FDCWD, names[index], unix.MOVE_MOUNT_F_EMPTY_PATH)
		addClose(program, syscallvm.Received(index))
	}
	options := "lowerdir=" + strings.Join(names, ":") + ",upperdir=" + upperDirectory + ",workdir=" + workDirectory + ",userxattr"
	program.Call(stepMountOverlay, unix.SYS_MOUNT, "app", rootfs.AppDirectory, "overlay", unix.MS_NOSUID|unix.MS_NODEV, options)
	if isImage {
		s.addEnterImage(program)
	} else {
		s.addMountHostFiles(program)
		program.Call("enter the app's directory", unix.SYS_CHDIR, rootfs.AppDirectory)
	}
	return descriptors, nil
}

// GetWritableDirectories returns where the app sees the overlay, and the scratch directory that a checkpoint saves itself.
func (s *Sandbox) GetWritableDirectories() (overlay, scratch string) {
	if s.spec.Root.Image != nil {
		return "/", rootfs.SharedMemoryDirectory
	}
	return rootfs.AppDirectory, rootfs.ScratchDirectory
}
