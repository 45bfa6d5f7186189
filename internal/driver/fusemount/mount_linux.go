// Package fusemount creates read-only FUSE mounts that no other process can see, and whose connection
// is aborted when the host or its sandboxes die.
package fusemount

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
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

// Config configures a Mount.
type Config struct {
	// IsPrivileged is false if FUSE must be mounted in a user namespace.
	IsPrivileged bool
	// WatchedPID is a process whose exit aborts the connection.
	WatchedPID int
	// IsDetached lets open_tree clone the directories of the mount for sandboxes. It needs Linux 6.15.
	IsDetached bool
}

// Mount is a FUSE mount whose server has not yet started.
type Mount struct {
	// Device is a descriptor of /dev/fuse, and Root one of the root directory. The caller closes them.
	Device, Root int
	sentinel     *sentinel
	// lookupMutex is held for reading while a stub of OpenEntry may hold the kernel's lock of the root directory.
	lookupMutex sync.RWMutex
}

// AbortConnection fails all requests, and returns when the sentinel has exited.
func (m *Mount) AbortConnection() { m.sentinel.abortConnection() }

// DisableInterrupts tells the kernel that FUSE_INTERRUPT is not implemented, which needs the
// ID of a request in progress. A thread that waits for a reply is then always in state D, so
// that nothing takes it for idle.
func (m *Mount) DisableInterrupts(requestID uint64) {
	const interruptBit = 1
	header := fuse.OutHeader{Status: -int32(unix.ENOSYS), Unique: requestID | interruptBit}
	header.Length = uint32(binary.Size(header))
	reply, _ := binary.Append(nil, binary.NativeEndian, header) // The header has a fixed size.
	_, _ = unix.Write(m.Device, reply)                          // fails only if the request was aborted
}

// ListRoots returns a path to each mount of the process with the pid hostPID, through its sentinel. It is for benchmarks.
func ListRoots(hostPID int) (paths []string) {
	listPaths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", hostPID)) // The pattern is well formed.
	for _, listPath := range listPaths {
		children, _ := os.ReadFile(listPath) // fails if the thread has ended
		for child := range strings.FieldsSeq(string(children)) {
			if name, _ := os.ReadFile("/proc/" + child + "/comm"); string(name) == processName+"\n" {
				paths = append(paths, "/proc/"+child+"/root"+mountPoint)
			}
		}
	}
	return paths
}

// Start mounts a file system.
func Start(config Config) (*Mount, error) {
	attributes := &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS}
	if !config.IsPrivileged {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	helper, err := syscallvm.StartHelper(processName, attributes)
	if err != nil {
		return nil, err
	}
	defer helper.Kill()
	descriptors, err := helper.Channel.Run(context.Background(), buildMountProgram(config))
	if err != nil {
		return nil, err
	}
	device, root := descriptors[0], descriptors[1]
	s := &sentinel{namespaces: descriptors[2:], abortFile: -1, watched: -1}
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
		return nil, err
	}
	return &Mount{Device: device, Root: root, sentinel: s}, nil
}

// buildMountProgram returns the device, the root and the namespaces. Its output is the result of a test of MNT_FORCE.
func buildMountProgram(config Config) *syscallvm.Program {
	program := syscallvm.NewProgram()
	program.Call("stop the propagation of mounts", unix.SYS_MOUNT, 0, "/", 0, unix.MS_REC|unix.MS_SLAVE, 0)
	device := program.CallResult("open /dev/fuse", unix.SYS_OPEN, "/dev/fuse", unix.O_RDWR)
	program.Call("duplicate /dev/fuse", unix.SYS_DUP3, device, deviceDescriptor, 0)
	program.Return(deviceDescriptor, addMount(program, config))
	if !config.IsPrivileged {
		program.Return(program.CallResult("open the user namespace", unix.SYS_OPEN, "/proc/self/ns/user", unix.O_RDONLY))
	}
	program.Return(program.CallResult("open the mount namespace", unix.SYS_OPEN, "/proc/self/ns/mnt", unix.O_RDONLY))
	// The kernel checks the permission before it refuses this combination with EINVAL.
	result := program.Buffer(4)
	program.Store(result, program.Try("test MNT_FORCE", unix.SYS_UMOUNT2, mountPoint, unix.MNT_FORCE|unix.MNT_EXPIRE))
	program.ReturnBytes(result, 4)
	return program
}

// addMount returns the descriptor of the root directory. The sentinel's mount is at mountPoint.
func addMount(program *syscallvm.Program, config Config) syscallvm.Value {
	filesystem := program.CallResult("create a FUSE file system", unix.SYS_FSOPEN, "fuse", 0)
	for _, option := range [][2]string{{"source", "cirrus"}, {"fd", strconv.Itoa(deviceDescriptor)}, {"rootmode", "40000"}, {"user_id", "0"}, {"group_id", "0"}} {
		program.Call("set a FUSE option", unix.SYS_FSCONFIG, filesystem, unix.FSCONFIG_SET_STRING, option[0], option[1], 0)
	}
	flags := []string{"ro"}
	if config.IsDetached {
		flags = append(flags, "default_permissions") // An ID-mapped mount requires it.
	}
	if config.IsDetached && config.IsPrivileged { // The sandboxes of an unprivileged host have the host's user ID.
		flags = append(flags, "allow_other")
	}
	for _, flag := range flags {
		program.Call("set a FUSE option", unix.SYS_FSCONFIG, filesystem, unix.FSCONFIG_SET_FLAG, flag, 0, 0)
	}
	program.Call("mount FUSE", unix.SYS_FSCONFIG, filesystem, unix.FSCONFIG_CMD_CREATE, 0, 0, 0)
	root := program.CallResult("mount FUSE", unix.SYS_FSMOUNT, filesystem, 0,
		unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOATIME)
	attached := root
	if config.IsDetached {
		attached = program.CallResult("clone a detached mount, which needs Linux 6.15", unix.SYS_OPEN_TREE, root, "", unix.OPEN_TREE_CLONE|unix.AT_EMPTY_PATH)
	}
	program.Call("attach the FUSE mount", unix.SYS_MOVE_MOUNT, attached, "", unix.AT_FDCWD, mountPoint, unix.MOVE_MOUNT_F_EMPTY_PATH)
	return root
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
