package plan

import (
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// hasExitedLeader reports whether process is an orphan whose group's leader no longer exists, as after a double fork.
func hasExitedLeader(state *image.State, process *image.Process) bool {
	return process.ParentPID == image.InitPID && process.PID != image.RootPID && !process.Zombie && process.GroupID > image.InitPID &&
		!slices.ContainsFunc(state.Processes, func(other image.Process) bool { return other.PID == process.GroupID })
}

// forkOrphans makes root create the other children of init, except those that must inherit its
// own group or session, which it returns. A temporary process replaces each leader that has exited.
func (c *compiler) forkOrphans(root *image.Process) (inheriting []*image.Process) {
	orphans, isGroupCreated := c.children[image.InitPID], map[int]bool{}
	for _, orphan := range orphans {
		switch {
		case orphan.PID == image.RootPID, orphan.Zombie, isGroupCreated[orphan.GroupID]: // init would reap a zombie at once
		case !hasExitedLeader(c.state, orphan) && inheritsNewGroup(orphan, root):
			inheriting = append(inheriting, orphan)
		case !hasExitedLeader(c.state, orphan):
			c.forkProcess(orphan)
		default:
			isGroupCreated[orphan.GroupID] = true
			leader, done := c.NewLabel(), c.NewLabel()
			c.cloneTask(orphan.GroupID, unix.CLONE_PARENT, 0, leader)
			c.Jump(done)
			c.Bind(leader)
			c.startGroup(&image.Process{PID: orphan.GroupID, GroupID: orphan.GroupID, SessionID: orphan.SessionID})
			for _, member := range orphans {
				if member.GroupID == orphan.GroupID && hasExitedLeader(c.state, member) {
					c.forkProcess(member)
				}
			}
			c.Call("exit", unix.SYS_EXIT_GROUP, 0)
			c.Bind(done)
		}
	}
	return inheriting
}

// startGroup creates the session or group that process leads, if any.
func (c *compiler) startGroup(process *image.Process) {
	switch process.PID {
	case process.SessionID:
		c.Call("setsid", unix.SYS_SETSID)
	case process.GroupID:
		c.Call("setpgid", unix.SYS_SETPGID, 0, 0)
	}
}

func inheritsNewGroup(child, parent *image.Process) bool {
	return child.SessionID == parent.PID || child.GroupID == parent.PID
}

// isMovedByParent reports whether parent puts child in another group, as a shell does for a pipeline.
func isMovedByParent(child, parent *image.Process) bool {
	return child.GroupID != parent.GroupID && child.SessionID == parent.SessionID && child.GroupID > image.InitPID
}

// FindUnrestorableGroup returns a live process that the program of state would leave in
// another group or session, or nil. The other arguments are those of the sandbox's init.
func FindUnrestorableGroup(state *image.State, initGroupID, initSessionID int) *image.Process {
	type membership struct{ groupID, sessionID int }
	type member struct {
		*image.Process
		inherited, own membership // before and after startGroup
	}
	members := map[int]member{}
	for index := range state.Processes {
		process := &state.Processes[index]
		inherited := membership{initGroupID, initSessionID}
		parent, hasParent := members[process.ParentPID]
		switch root := members[image.RootPID]; {
		case hasParent && inheritsNewGroup(process, parent.Process):
			inherited = parent.own
		case hasParent:
			inherited = parent.inherited
		case hasExitedLeader(state, process):
			if inherited.groupID = process.GroupID; process.SessionID == process.GroupID {
				inherited.sessionID = process.SessionID
			}
		case root.Process != nil && inheritsNewGroup(process, root.Process):
			inherited = root.own
		}
		own := inherited
		switch process.PID {
		case process.SessionID:
			own = membership{process.PID, process.PID}
		case process.GroupID:
			own.groupID = process.PID
		}
		members[process.PID] = member{process, inherited, own}
		leader, hasLeader := members[process.GroupID]
		joinsSibling := hasParent && isMovedByParent(process, parent.Process) && hasLeader && leader.ParentPID == parent.PID && leader.GroupID == leader.PID
		if !process.Zombie && (own.sessionID != process.SessionID || own.groupID != process.GroupID && !joinsSibling) {
			return process
		}
	}
	return nil
}
