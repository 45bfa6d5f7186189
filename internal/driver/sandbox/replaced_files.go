//go:build linux

package sandbox

import (
	"context"
	"strconv"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// ReplacedFilesDirectory is the mount point of ReplacedFiles. The sandboxes' root must have it.
const ReplacedFilesDirectory = rootfs.PlatformDirectory + "/replaced"

// ReplacedFiles are previous versions of the host's files.
type ReplacedFiles struct {
	// Paths is the argument of restore.Target.ReplacePaths. Its values are below ReplacedFilesDirectory.
	Paths map[string]string
	// WriteCopies creates those files in directory, unless they exist.
	WriteCopies func(directory string) error
	// SharedDirectory is the directory of the host in which instances share the copies.
	SharedDirectory string
}

func (s *Sandbox) provideReplacedFiles(ctx context.Context, files *ReplacedFiles) error {
	s.target.ReplacePaths(files.Paths)
	if files.WriteCopies(files.SharedDirectory) != nil { // The disk may be full.
		return s.copyReplacedFiles(ctx, files.WriteCopies)
	}
	return s.mountReplacedFiles(ctx, files.SharedDirectory)
}

func (s *Sandbox) mountReplacedFiles(ctx context.Context, directory string) error {
	tree, err := s.openHostLayer(directory)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	program := syscallvm.NewProgram()
	program.Call("attach the replaced files", unix.SYS_MOVE_MOUNT, syscallvm.Received(0), "", unix.AT_FDCWD, ReplacedFilesDirectory, unix.MOVE_MOUNT_F_EMPTY_PATH)
	addClose(program, syscallvm.Received(0))
	_, err = s.channel.Run(ctx, program, tree)
	return err
}

// copyReplacedFiles mounts a new tmpfs, which writeFiles fills through the path directory.
func (s *Sandbox) copyReplacedFiles(ctx context.Context, writeFiles func(directory string) error) error {
	const flags = unix.MS_NOSUID | unix.MS_NODEV
	program := syscallvm.NewProgram()
	program.Call("mount a tmpfs for the replaced files", unix.SYS_MOUNT, "replaced", ReplacedFilesDirectory, "tmpfs", flags, "mode=700")
	addTransfer(program, program.CallResult("open that tmpfs", unix.SYS_OPEN, ReplacedFilesDirectory, unix.O_PATH))
	descriptors, err := s.channel.Run(ctx, program)
	if err != nil {
		return err
	}
	defer closeDescriptors(descriptors)
	if err := s.runAsSandboxUser(func() error { return writeFiles("/proc/self/fd/" + strconv.Itoa(descriptors[0])) }); err != nil {
		return err
	}
	program = syscallvm.NewProgram()
	program.Call("make that tmpfs read-only", unix.SYS_MOUNT, 0, ReplacedFilesDirectory, 0, unix.MS_REMOUNT|unix.MS_RDONLY|flags, 0)
	_, err = s.channel.Run(ctx, program)
	return err
}
