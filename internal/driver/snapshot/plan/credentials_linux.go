package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// With State.IsMultiUser, the restore runs with the capabilities of the sandbox's root, since a process can hold
// files that it opened before it changed its user. It takes the IDs of the root process first, and each process then
// takes those of its leader, so that the kernel records the usual creator for sockets and signal owners.

const multiUserCapabilities = 1<<unix.CAP_CHECKPOINT_RESTORE | userns.RootCapabilities

// limitPrivileges is the first step of a restore. Paths come from the app, so they are opened with no more access than it could have.
func (c *compiler) limitPrivileges(root *image.Process) {
	if !c.state.IsMultiUser {
		userns.AddDropRootCapabilities(c.Program)
		c.setCapabilities(1 << unix.CAP_CHECKPOINT_RESTORE)
		return
	}
	c.rootIdentity = root.Threads[0].Credentials.Identity
	c.Call("keep the capabilities across changes of the user", unix.SYS_PRCTL, unix.PR_SET_KEEPCAPS, 1)
	c.setIdentity(c.rootIdentity)
}

// setCapabilities sets the calling thread's effective and permitted sets, and clears its inheritable and ambient sets.
func (c *compiler) setCapabilities(set uint64) {
	userns.AddSetCapabilities(c.Program, userns.Capabilities{Effective: set, Permitted: set})
}

// setIdentity changes the IDs of the calling thread, which keeps multiUserCapabilities.
// It resets PR_SET_DUMPABLE and PR_SET_PDEATHSIG.
func (c *compiler) setIdentity(identity image.Identity) {
	users, groups := identity.UserIDs, identity.GroupIDs
	userns.AddSetGroups(c.Program, identity.Groups)
	c.Call("setresgid", unix.SYS_SETRESGID, groups[0], groups[1], groups[2])
	c.Call("setresuid", unix.SYS_SETRESUID, users[0], users[1], users[2])
	c.setCapabilities(multiUserCapabilities)
	if users[3] != users[1] || groups[3] != groups[1] {
		c.Call("setfsgid", unix.SYS_SETFSGID, groups[3])
		c.Call("setfsuid", unix.SYS_SETFSUID, users[3])
		c.setCapabilities(multiUserCapabilities)
	}
}

// restoreProcessIdentity follows the forks of process, so that every process starts with c.rootIdentity.
func (c *compiler) restoreProcessIdentity(process *image.Process) {
	if identity := process.Threads[0].Credentials.Identity; !identity.Equal(c.rootIdentity) {
		c.setIdentity(identity)
	}
}

// restoreCredentials takes all privileges from the calling thread that thread did not have.
func (c *compiler) restoreCredentials(process *image.Process, thread *image.Thread) {
	if !c.state.IsMultiUser {
		c.setCapabilities(0)
		return
	}
	saved := &thread.Credentials
	if !saved.Equal(process.Threads[0].Credentials.Identity) {
		c.setIdentity(saved.Identity)
		if process.Dumpable {
			c.Call("PR_SET_DUMPABLE", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1)
		}
	}
	if !saved.KeepsCapabilities {
		c.Call("PR_SET_KEEPCAPS", unix.SYS_PRCTL, unix.PR_SET_KEEPCAPS, 0)
	}
	const allowed = userns.RootCapabilities
	sets := saved.Capabilities
	userns.AddSetCapabilities(c.Program, userns.Capabilities{
		Effective: sets.Effective & allowed, Permitted: sets.Permitted & allowed,
		Inheritable: sets.Inheritable & allowed, Ambient: sets.Ambient & allowed,
	})
}

// restoreOwner takes SYS_LCHOWN and a path, or SYS_FCHOWN and a descriptor. It clears the setuid and setgid bits.
func (c *compiler) restoreOwner(description string, call int, file any, owner image.Owner) {
	if c.state.IsMultiUser {
		c.Call(description, call, file, owner.UserID, owner.GroupID)
	}
}
