//go:build linux

package sandbox

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// ScratchBytes bounds the files that one sandbox writes, in /tmp and /app together.
const ScratchBytes = 256 << 20

const scratchInodes = 65536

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
	options := fmt.Sprintf("size=%d,nr_inodes=%d", ScratchBytes, scratchInodes)
	program.Call("mount the scratch filesystem", unix.SYS_MOUNT, "scratch", rootfs.ScratchDirectory, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, options)
	program.Call("enter the scratch filesystem", unix.SYS_CHDIR, rootfs.ScratchDirectory)
	for _, name := range []string{upperDirectory, workDirectory, temporaryDirectory} {
		program.Call("create a scratch directory", unix.SYS_MKDIR, name, 0o755)
	}
	program.Call("bind the temporary directory", unix.SYS_MOUNT, temporaryDirectory, rootfs.ScratchDirectory, 0, unix.MS_BIND, 0)
}

// openLayer is namespaceAccess.openLayer, through the pool's artifact file system if that applies.
func (s *Sandbox) openLayer(directory string, isArtifact bool) (int, error) {
	if !isArtifact || s.pool.artifacts == nil {
		return s.pool.access.openLayer(s.slot, unix.AT_FDCWD, directory)
	}
	descriptor, err := s.pool.artifacts.OpenArtifact(directory)
	if err != nil {
		return -1, err
	}
	defer unix.Close(descriptor)
	s.artifactDirectory, s.releaseArtifact = directory, s.pool.artifacts.AddInstance(directory, s.cpuMillicores)
	return s.pool.access.openLayer(s.slot, descriptor, "")
}

// DisableLookupThrottle is artifactfs.Filesystem.AddBoot. enableThrottle must precede Release.
func (s *Sandbox) DisableLookupThrottle() (enableThrottle func()) {
	if s.pool.artifacts == nil {
		return func() {}
	}
	return s.pool.artifacts.AddBoot(s.artifactDirectory)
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

// addMountRoot mounts a writable overlay as the app's directory and enters it. The
// caller sends the returned descriptors with program, and then closes them.
func (s *Sandbox) addMountRoot(program *syscallvm.Program) (descriptors []int, err error) {
	layers := []string{s.spec.Root.ArtifactDirectory}
	if s.spec.Root.ExtraLayer != "" {
		layers = []string{s.spec.Root.ExtraLayer, s.spec.Root.ArtifactDirectory}
	}
	s.addMountView(program)
	s.addHostnames(program)
	names := make([]string, len(layers))
	for index, directory := range layers {
		tree, err := s.openLayer(directory, index == len(layers)-1)
		if err != nil {
			closeDescriptors(descriptors)
			return nil, fmt.Errorf("mount %s: %w", directory, err)
		}
		descriptors = append(descriptors, tree)
		names[index] = "layer" + strconv.Itoa(index)
		program.Call("create a layer's mount point", unix.SYS_MKDIR, names[index], 0o755)
		program.Call("attach a layer", unix.SYS_MOVE_MOUNT, syscallvm.Received(index), "", unix.AT_FDCWD, names[index], unix.MOVE_MOUNT_F_EMPTY_PATH)
		addClose(program, syscallvm.Received(index))
	}
	options := "lowerdir=" + strings.Join(names, ":") + ",upperdir=" + upperDirectory + ",workdir=" + workDirectory + ",userxattr"
	program.Call(stepMountOverlay, unix.SYS_MOUNT, "app", rootfs.AppDirectory, "overlay", unix.MS_NOSUID|unix.MS_NODEV, options)
	program.Call("enter the app's directory", unix.SYS_CHDIR, rootfs.AppDirectory)
	return descriptors, nil
}
