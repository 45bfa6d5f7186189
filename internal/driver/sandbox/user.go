//go:build linux

package sandbox

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// A slot's user has three IDs: its own on the host, 0 in an outer user namespace,
// and rootfs.UserID in an inner one, where the app runs. The outer namespace is the
// ID mapping that makes the slot's user the owner of layers, which root owns on disk.
// The slots of an unprivileged host share the watchdog's namespace as their outer one.

// firstUserID plus the slot parent's pid is a slot's user and group ID on a privileged
// host, which is unique even among the hosts of one machine. The range is above
// those that systemd and shadow-utils allocate.
const firstUserID = 0x7000_0000

var idMapFiles = []string{"uid_map", "gid_map"}

// createOuterUserNamespace runs the slot parent's first program, and sets slotParentPID.
func (s *slot) createOuterUserNamespace(ctx context.Context, config *Config) error {
	program := syscallvm.NewProgram()
	addSetName(program, "cirrus-slot")
	// If the whole machine runs out of memory, an instance is killed before the host.
	addWriteFile(program, "/proc/self/oom_score_adj", "1000")
	if config.IsPrivileged {
		program.Call(stepCreateUserNamespace, unix.SYS_UNSHARE, unix.CLONE_NEWUSER)
	}
	addTransfer(program, addOpenOwnPidfd(program))
	descriptors, err := s.slotParent.Run(ctx, program)
	if err != nil {
		return explainFirstReply(err)
	}
	defer closeDescriptors(descriptors)
	s.slotParentPID, err = pidfd(descriptors[0]).readPID()
	s.slotParentStartTime = s.readSlotParentStartTime()
	if err != nil || !config.IsPrivileged {
		return err
	}
	for _, name := range idMapFiles {
		if err := os.WriteFile(s.formatProcPath(name), fmt.Appendf(nil, "0 %d 1", firstUserID+s.slotParentPID), 0); err != nil {
			return err
		}
	}
	return nil
}

// addBecomeAppUser moves the slot parent to the inner user namespace, where it has every capability.
func addBecomeAppUser(program *syscallvm.Program) {
	program.Call("set the group ID", unix.SYS_SETRESGID, 0, 0, 0)
	program.Call("set the user ID", unix.SYS_SETRESUID, 0, 0, 0)
	program.Call("regain ownership of /proc/self", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1)
	program.Call(stepCreateUserNamespace, unix.SYS_UNSHARE, unix.CLONE_NEWUSER)
	addWriteFile(program, "/proc/self/setgroups", "deny")
	for _, name := range idMapFiles {
		addWriteFile(program, "/proc/self/"+name, fmt.Sprintf("%d 0 1", rootfs.UserID))
	}
}

func (s *slot) openOuterUserNamespace() (int, error) {
	inner, err := unix.Open(s.formatProcPath("ns/user"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(inner)
	return unix.IoctlRetInt(inner, unix.NS_GET_PARENT)
}
