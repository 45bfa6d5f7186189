package checkpoint

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// checkPathAccess rejects a path that a restore, which has the permissions of the app's only user or of its root, could not open again.
func (s *saver) checkPathAccess(p *process) error {
	accessByPath := map[string]uint64{p.WorkingDirectory: unix.X_OK}
	if executable := &s.state.Inodes[p.Executable]; executable.Kind != image.InodeUnlinked {
		accessByPath[executable.Path] = unix.X_OK
	}
	for _, descriptor := range p.Descriptors {
		file := &s.state.Files[descriptor.File]
		// A restore opens the descriptors of scratch files before it sets their modes.
		if file.Kind != image.FileInode && file.Kind != image.FileProc || s.state.Inodes[file.Inode].Kind != image.InodeExisting {
			continue
		}
		accessByMode := map[int]uint64{unix.O_RDONLY: unix.R_OK, unix.O_WRONLY: unix.W_OK, unix.O_RDWR: unix.R_OK | unix.W_OK}
		accessByPath[s.state.Inodes[file.Inode].Path] |= accessByMode[file.Flags&(unix.O_ACCMODE|unix.O_PATH)]
	}
	for index := range p.Mappings {
		mapping := &p.Mappings[index]
		if mapping.Kind != image.MappingFile {
			continue
		}
		inode := &s.state.Inodes[mapping.Inode]
		if mapping.MayWriteFile && inode.Seals&unix.F_SEAL_FUTURE_WRITE != 0 {
			return newUnsupportedError("a writable mapping of a memory file with F_SEAL_FUTURE_WRITE")
		}
		if inode.Kind != image.InodeHost && inode.Kind != image.InodeUnlinked {
			accessByPath[inode.Path] |= unix.R_OK
			if mapping.MayWriteFile {
				accessByPath[inode.Path] |= unix.W_OK
			}
		}
	}
	for path, access := range accessByPath {
		_, err := p.injectPathCall(unix.SYS_ACCESS, path, access)
		if s.state.IsMultiUser && errors.Is(err, unix.EACCES) {
			continue
		}
		if errors.Is(err, unix.EACCES) || errors.Is(err, unix.ENOENT) {
			return newUnsupportedError("the use of %q, which the app can no longer open,", path)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkRestorable rejects a complete state that the restore program could not recreate.
func (s *saver) checkRestorable() error {
	if process := plan.FindUnrestorableGroup(&s.state, s.initStatus.GetInt("NSpgid"), s.initStatus.GetInt("NSsid")); process != nil {
		return newUnsupportedError("the membership of process %d in group %d and session %d", process.PID, process.GroupID, process.SessionID)
	}
	if err := cmp.Or(s.checkWatchedTaskFiles(), s.checkSharedPorts()); err != nil {
		return err
	}
	limits, err := procfs.ReadLimits(s.InitPID)
	if count := uint64(plan.CountRequiredDescriptors(&s.state)); slices.ContainsFunc(limits, func(limit image.Limit) bool {
		return limit.Resource == unix.RLIMIT_NOFILE && limit.Hard < count
	}) {
		return newUnsupportedError("a descriptor table whose restore needs an RLIMIT_NOFILE of %d", count)
	}
	return err
}

// checkWatchedTaskFiles rejects an epoll entry whose file does not exist in the process that restores the entry.
func (s *saver) checkWatchedTaskFiles() error {
	for index := range s.state.Files {
		epoll := &s.openFiles[index]
		for _, watch := range s.state.Files[index].Watches {
			isWatched := func(descriptor image.Descriptor) bool { return descriptor.File == watch.File }
			if s.state.Files[watch.File].BelongsToTask() && !slices.ContainsFunc(epoll.owner.Descriptors, isWatched) {
				return epoll.wrapError(newUnsupportedError("an epoll entry for another process's pidfd or /proc file"))
			}
		}
	}
	return nil
}
