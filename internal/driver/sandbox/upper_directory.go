//go:build linux

package sandbox

import (
	"errors"
	"io"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/layer"
)

// restoreUpperDirectory recreates the changes that layer.Archive saved.
// As a lower layer they would differ in their whiteouts, shared mappings and renames of directories.
func (s *Sandbox) restoreUpperDirectory(archive io.Reader) error {
	upper, err := s.OpenUpperDirectory()
	if err != nil {
		return err
	}
	defer upper.Close()
	s.hasRestoredRoot = s.IDs() != 0
	return s.runAsSandboxUser(func() error {
		err := layer.ExtractToRoot(archive, upper, s.IDs())
		if hasNewName := s.spec.Identity.Hostnames.Own == ""; err == nil && hasNewName && s.spec.Root.Image != nil {
			return s.updateHostFiles(upper)
		}
		return err
	})
}

// runAsSandboxUser is for writes to a tmpfs of the sandbox, which accepts only the users of its user namespace.
func (s *Sandbox) runAsSandboxUser(run func() error) error {
	if !s.pool.config.IsPrivileged {
		return run()
	}
	return runWithFileOwner(int(s.slot.ids), run)
}

// runWithFileOwner calls run on a thread whose filesystem user and group ID is ownerID. The thread keeps its
// capabilities, so it can give files to other users.
func runWithFileOwner(ownerID int, run func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var deathSignal int32 // A change of those IDs clears it.
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&deathSignal)), 0); errno != 0 {
		return errno
	}
	setOwner := func(userID, groupID int) error {
		return errors.Join(unix.Setfsgid(groupID), unix.Setfsuid(userID), unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0))
	}
	err := errors.Join(setOwner(ownerID, ownerID), raiseEffectiveCapabilities())
	if err == nil {
		err = run()
	}
	return errors.Join(err, setOwner(unix.Geteuid(), unix.Getegid()))
}

// raiseEffectiveCapabilities reverts the effect that setfsuid has on the calling thread's capabilities.
func raiseEffectiveCapabilities() error {
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return err
	}
	sets[0].Effective = sets[0].Permitted
	return unix.Capset(&header, &sets[0])
}
