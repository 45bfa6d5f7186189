package pager

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	// mountPoint is any directory that exists. Only a private mount namespace has the mount.
	mountPoint = "/dev"
	// deviceDescriptor is where the mounting stub has /dev/fuse, for the mount options.
	deviceDescriptor = 64
	// controlDirectory is the mount point of fusectl.
	controlDirectory = "/sys/fs/fuse/connections"
)

// mountFilesystem returns descriptors of /dev/fuse and of the root directory. The
// sentinel also aborts the connection when the process with the pid config.WatchedPID exits.
func mountFilesystem(config Config) (s *sentinel, device, root int, err error) {
	attributes := &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS}
	if !config.IsPrivileged {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	helper, err := syscallvm.StartHelper(processName, attributes)
	if err != nil {
		return nil, -1, -1, err
	}
	defer helper.Kill()
	descriptors, err := helper.Channel.Run(context.Background(), buildMountProgram(config.IsPrivileged))
	if err != nil {
		return nil, -1, -1, err
	}
	device, root = descriptors[0], descriptors[1]
	s = &sentinel{namespaces: descriptors[2:], abortFile: -1, watched: -1}
	if errno := unix.Errno(-int32(binary.NativeEndian.Uint32(helper.Channel.Output()))); errno == unix.EPERM {
		s.abortFile, err = openAbortFile(root)
	}
	if err == nil {
		err = s.start(config.WatchedPID)
	}
	if err != nil {
		s.closeDescriptors()
		unix.Close(device)
		unix.Close(root)
		return nil, -1, -1, err
	}
	return s, device, root, nil
}

// buildMountProgram returns the device, the root and the namespaces. Its output is the result of a test of MNT_FORCE.
func buildMountProgram(isPrivileged bool) *syscallvm.Program {
	program := syscallvm.NewProgram()
	program.Call("stop the propagation of mounts", unix.SYS_MOUNT, 0, "/", 0, unix.MS_REC|unix.MS_SLAVE, 0)
	device := program.CallResult("open /dev/fuse", unix.SYS_OPEN, "/dev/fuse", unix.O_RDWR)
	program.Call("duplicate /dev/fuse", unix.SYS_DUP3, device, deviceDescriptor, 0)
	program.Call("mount FUSE", unix.SYS_MOUNT, "cirrus", mountPoint, "fuse", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME,
		fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", deviceDescriptor))
	program.Return(deviceDescriptor, program.CallResult("open the FUSE mount", unix.SYS_OPEN, mountPoint, unix.O_PATH))
	if !isPrivileged {
		program.Return(program.CallResult("open the user namespace", unix.SYS_OPEN, "/proc/self/ns/user", unix.O_RDONLY))
	}
	program.Return(program.CallResult("open the mount namespace", unix.SYS_OPEN, "/proc/self/ns/mnt", unix.O_RDONLY))
	// The kernel checks the permission before it refuses this combination with EINVAL.
	result := program.Buffer(4)
	program.Store(result, program.Try("test MNT_FORCE", unix.SYS_UMOUNT2, mountPoint, unix.MNT_FORCE|unix.MNT_EXPIRE))
	program.ReturnBytes(result, 4)
	return program
}

// openAbortFile is for a kernel that refuses MNT_FORCE in a user namespace.
func openAbortFile(root int) (descriptor int, err error) {
	var status unix.Statx_t
	if err = unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status); err == nil {
		descriptor, err = unix.Open(fmt.Sprintf("%s/%d/abort", controlDirectory, status.Dev_minor), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return -1, fmt.Errorf("this kernel can abort a FUSE connection only for root, or with fusectl mounted on %s: %w", controlDirectory, err)
	}
	return descriptor, nil
}
