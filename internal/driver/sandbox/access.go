//go:build linux

package sandbox

import (
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	streamSocketType = unix.SOCK_STREAM | unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC
	layerTreeFlags   = unix.OPEN_TREE_CLONE | unix.OPEN_TREE_CLOEXEC | unix.AT_EMPTY_PATH
	layerAttributes  = unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
	tmpfsAttributes  = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
)

// namespaceAccess performs the operations on a slot that need CAP_SYS_ADMIN.
type namespaceAccess interface {
	// openSocket returns a stream socket, or for AF_NETLINK a sock_diag socket, of the network namespace of member.
	openSocket(member pidfd, family int) (int, error)
	// openLayer returns a detached, read-only mount of a host directory, with the slot's ID mapping
	// for an image or for the host's files. parent is AT_FDCWD, or the directory's own descriptor if directory is empty.
	openLayer(s *slot, isImage bool, parent int, directory string) (int, error)
	// openTmpfs returns a detached mount of a new tmpfs, to which every user can write.
	openTmpfs() (int, error)
}

// directAccess is the namespaceAccess of a privileged host.
type directAccess struct{}

var openHostNetwork = sync.OnceValues(func() (int, error) {
	return unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
})

func (directAccess) openSocket(member pidfd, family int) (int, error) {
	hostNetwork, err := openHostNetwork()
	if err != nil {
		return -1, fmt.Errorf("open the host's network namespace: %w", err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Setns(int(member), unix.CLONE_NEWNET); err != nil {
		return -1, fmt.Errorf("enter the sandbox's network namespace: %w", err)
	}
	socketType, protocol := selectSocketKind(family)
	socket, err := unix.Socket(family, socketType, protocol)
	if err := unix.Setns(hostNetwork, unix.CLONE_NEWNET); err != nil {
		// The thread would open the host's own connections in a tenant's namespace.
		panic(fmt.Errorf("return to the host's network namespace: %w", err))
	}
	return socket, err
}

func (directAccess) openLayer(s *slot, isImage bool, parent int, directory string) (int, error) {
	users, err := s.openIDMapping(isImage)
	if err != nil {
		return -1, fmt.Errorf("open the sandbox's user namespace: %w", err)
	}
	defer unix.Close(users)
	tree, err := unix.OpenTree(parent, directory, layerTreeFlags)
	if err != nil {
		return -1, err
	}
	attributes := unix.MountAttr{Attr_set: layerAttributes | unix.MOUNT_ATTR_IDMAP, Userns_fd: uint64(users)}
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &attributes); err != nil {
		unix.Close(tree)
		return -1, fmt.Errorf("%s: %w", stepMapOwners, err)
	}
	return tree, nil
}

func (directAccess) openTmpfs() (int, error) {
	filesystem, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(filesystem)
	if err := unix.FsconfigCreate(filesystem); err != nil {
		return -1, err
	}
	return unix.Fsmount(filesystem, unix.FSMOUNT_CLOEXEC, tmpfsAttributes)
}

// delegatedAccess is the namespaceAccess of an unprivileged host. A process with
// several threads cannot enter a user namespace, so the watchdog acts for it.
type delegatedAccess struct {
	supervisor *supervisor
}

func (a delegatedAccess) openSocket(member pidfd, family int) (int, error) {
	program := syscallvm.NewProgram()
	socket, done := program.Buffer(4), program.NewLabel()
	program.Store(socket, program.Try("enter the network namespace", unix.SYS_SETNS, syscallvm.Received(0), unix.CLONE_NEWNET))
	addClose(program, syscallvm.Received(0))
	program.JumpIfNotEqual(socket.Load(), 0, done)
	socketType, protocol := selectSocketKind(family)
	program.Store(socket, program.Try("create a socket", unix.SYS_SOCKET, family, socketType, protocol))
	program.Bind(done)
	return a.supervisor.openInWatchdog(program, socket.Load(), nil, int(member))
}

func (a delegatedAccess) openLayer(_ *slot, _ bool, parent int, directory string) (int, error) {
	program := syscallvm.NewProgram()
	var inputs []int
	var tree syscallvm.Value
	if parent == unix.AT_FDCWD {
		tree = program.Try("clone the mount", unix.SYS_OPEN_TREE, parent, directory, layerTreeFlags)
	} else {
		inputs = []int{parent}
		tree = program.Try("clone the mount", unix.SYS_OPEN_TREE, syscallvm.Received(0), directory, layerTreeFlags)
		addClose(program, syscallvm.Received(0))
	}
	return a.supervisor.openInWatchdog(program, tree, func() {
		addSetMountAttributes(program, tree, "", unix.AT_EMPTY_PATH, layerAttributes)
	}, inputs...)
}

func (a delegatedAccess) openTmpfs() (int, error) {
	program := syscallvm.NewProgram()
	filesystem := program.Try("open a tmpfs", unix.SYS_FSOPEN, "tmpfs", unix.FSOPEN_CLOEXEC)
	program.CallOptional("create the tmpfs", unix.SYS_FSCONFIG, filesystem, unix.FSCONFIG_CMD_CREATE, 0, 0, 0)
	tree := program.Try("mount the tmpfs", unix.SYS_FSMOUNT, filesystem, unix.FSMOUNT_CLOEXEC, tmpfsAttributes) // fails if an earlier call has
	program.CallOptional("close", unix.SYS_CLOSE, filesystem)
	return a.supervisor.openInWatchdog(program, tree, nil)
}
