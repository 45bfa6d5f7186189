//go:build linux

package sandbox

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// A slot has two nested user namespaces, and apps run in the inner one. The slot parent is user 0 of the outer one
// and userns.DefaultID of the inner one. So a mount with the outer ID mapping gives that user the files that root owns
// on the host's disk, and one with the inner mapping shows the owners that an image names.
//
// On a privileged host both namespaces map a userns.Range. The slots of an
// unprivileged host have one ID, and share the watchdog's namespace as their outer one.

var idMapFiles = []string{"uid_map", "gid_map"}

// createOuterUserNamespace runs the slot parent's first program, and sets slotParentPID.
func (s *slot) createOuterUserNamespace(ctx context.Context, config *Config) error {
	program := syscallvm.NewProgram()
	addSetName(program, "cirrus-slot")
	// If the whole machine runs out of memory, an instance is killed before the host.
	addWriteFile(program, "/proc/self/oom_score_adj", "1000")
	if config.IsPrivileged {
		// The kernel charges per-user quotas, such as inotify instances, to a namespace's
		// creator. With root as the creator, all slots and the host would share one quota.
		const secureNoSetUIDFixup = 1 << 2 // keeps the capabilities; the new namespace resets it
		program.Call("set securebits", unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, secureNoSetUIDFixup)
		program.Call("set the group ID", unix.SYS_SETRESGID, s.ids, s.ids, s.ids)
		program.Call("set the user ID", unix.SYS_SETRESUID, s.ids, s.ids, s.ids)
		program.Call(stepCreateUserNamespace, unix.SYS_UNSHARE, unix.CLONE_NEWUSER)
		program.Call("regain ownership of /proc/self", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1)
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
		if err := os.WriteFile(s.formatProcPath(name), []byte(s.ids.FormatOuterMap()), 0); err != nil {
			return err
		}
	}
	return nil
}

// createInnerNamespaces moves the slot parent to the inner user namespace, where it has every capability, and to a
// network namespace. The latter precedes the ID mapping, because user 0 would otherwise own the
// files in /proc/net, and could change their modes for the slot's next tenant.
func (s *slot) createInnerNamespaces(ctx context.Context, config *Config) error {
	program := syscallvm.NewProgram()
	program.Call(stepCreateUserNamespace, unix.SYS_UNSHARE, unix.CLONE_NEWUSER)
	program.Call(stepCreateNetworkNamespace, unix.SYS_UNSHARE, unix.CLONE_NEWNET)
	if !config.IsPrivileged {
		addWriteFile(program, "/proc/self/setgroups", "deny")
		for _, name := range idMapFiles {
			addWriteFile(program, "/proc/self/"+name, fmt.Sprintf("%d 0 1", userns.DefaultID))
		}
		_, err := s.slotParent.Run(ctx, program)
		return err
	}
	// Only a process that stays in the outer namespace may map more than one ID. The supervisor reaps it.
	mapWriter, err := s.slotParent.Fork(syscallvm.NewForkProgram(unix.CLONE_PARENT, nil, nil))
	if err != nil {
		return err
	}
	defer mapWriter.Close()
	if _, err := s.slotParent.Run(ctx, program); err != nil {
		return err
	}
	return s.writeInnerIDMaps(ctx, mapWriter)
}

func (s *slot) writeInnerIDMaps(ctx context.Context, mapWriter *syscallvm.Channel) error {
	procDirectory, err := unix.Open(s.formatProcPath(""), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open the slot parent's directory in /proc: %w", err)
	}
	defer unix.Close(procDirectory)
	program := syscallvm.NewProgram()
	program.Call("enter the slot parent's directory in /proc", unix.SYS_FCHDIR, syscallvm.Received(0))
	for _, name := range idMapFiles {
		addWriteFile(program, name, userns.FormatInnerMap())
	}
	_, err = mapWriter.Run(ctx, program, procDirectory)
	return explainFirstReply(err)
}

// openIDMapping returns the inner user namespace for an image, and otherwise the outer one.
func (s *slot) openIDMapping(isImage bool) (int, error) {
	inner, err := unix.Open(s.formatProcPath("ns/user"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil || isImage {
		return inner, err
	}
	defer unix.Close(inner)
	return unix.IoctlRetInt(inner, unix.NS_GET_PARENT)
}
