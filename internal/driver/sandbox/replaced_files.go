//go:build linux

package sandbox

import (
	"context"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// ReplacedFilesDirectory is the mount point of MountReplacedFiles. The sandboxes' root must have it.
const ReplacedFilesDirectory = "/etc/cirrus/replaced"

// MountReplacedFiles mounts directory, and applies restore.Target.ReplacePaths. It precedes StartRestore.
func (s *Sandbox) MountReplacedFiles(ctx context.Context, directory string, paths map[string]string) error {
	tree, err := s.openLayer(directory, false)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	program := syscallvm.NewProgram()
	program.Call("attach the replaced files", unix.SYS_MOVE_MOUNT, syscallvm.Received(0), "", unix.AT_FDCWD, ReplacedFilesDirectory, unix.MOVE_MOUNT_F_EMPTY_PATH)
	addClose(program, syscallvm.Received(0))
	s.target.ReplacePaths(paths)
	_, err = s.channel.Run(ctx, program, tree)
	return err
}
