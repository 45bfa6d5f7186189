package plan

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// getFileDescriptor returns the staging descriptor of a file: init opens the file
// there, and each process duplicates it to the numbers that the app uses.
func (c *compiler) getFileDescriptor(index int) int { return c.descriptors.Listener + 1 + index }

func (c *compiler) closeDescriptor(descriptor any) { c.Call("close", unix.SYS_CLOSE, descriptor) }

func (c *compiler) duplicateDescriptor(source any, target, flags int) {
	c.Call("duplicate a descriptor", unix.SYS_DUP3, source, target, flags)
}

func (c *compiler) moveDescriptor(source any, target int) {
	c.duplicateDescriptor(source, target, 0)
	c.closeDescriptor(source)
}

func (c *compiler) createFiles() {
	// Each of these needs a temporary listener, which must precede the app's listener on the same port.
	for index := range c.state.Files {
		if c.state.Files[index].Kind == image.FileLoopbackConnection {
			c.createLoopbackConnection(index)
		}
	}
	var indexes []int
	for index := range c.state.Files {
		if file := &c.state.Files[index]; !file.BelongsToTask() && file.Kind != image.FileKeptConnection {
			indexes = append(indexes, index)
		}
	}
	// Only small pipes can be created above fs.pipe-user-pages-soft, so the large ones come first.
	slices.SortStableFunc(indexes, func(left, right int) int {
		return cmp.Compare(c.state.Files[right].Capacity, c.state.Files[left].Capacity)
	})
	for _, index := range indexes {
		c.createFile(index)
	}
	// These steps follow every bind and every open of a FIFO. A datagram socket may be connected
	// to a later one, and a listener excludes the sockets that share its port through SO_REUSEADDR.
	for index := range c.state.Files {
		file, descriptor := &c.state.Files[index], c.getFileDescriptor(index)
		c.connectSocket(descriptor, &file.Socket)
		if file.Socket.Listening && index != c.state.Listener {
			c.Call("listen", unix.SYS_LISTEN, descriptor, cmp.Or(file.Socket.Backlog, ListenBacklog))
		}
		if file.AwaitsWriter { // The first description has seen the temporary writer of openFile leave.
			c.moveDescriptor(c.openInode(file.Inode, unix.O_RDONLY|unix.O_NONBLOCK), descriptor)
			c.Call("set status flags", unix.SYS_FCNTL, descriptor, unix.F_SETFL, file.Flags)
		}
	}
	// The relay's end of a kept connection occupies the destination's port, on which the app may listen too.
	for index := range c.state.Files {
		if c.state.Files[index].Kind == image.FileKeptConnection {
			c.createFile(index)
		}
	}
}

// createFile opens a file at its staging descriptor.
func (c *compiler) createFile(index int) {
	file, target := &c.state.Files[index], c.getFileDescriptor(index)
	switch file.Kind {
	case image.FileInherited:
		c.Call("duplicate an inherited descriptor of init", unix.SYS_DUP3, file.Number, target, 0)
	case image.FileInode, image.FileProc:
		c.openFile(file, target)
	case image.FilePipe:
		c.createPipe(index)
	case image.FileEvent:
		c.createEventFile(file, target)
	case image.FileTimer:
		c.createTimerFile(file, target)
	case image.FileSignal:
		c.moveDescriptor(c.CallResult("signalfd", unix.SYS_SIGNALFD4, -1, c.Words(file.SignalMask), 8, 0), target)
	case image.FileEpoll:
		c.moveDescriptor(c.CallResult("epoll_create1", unix.SYS_EPOLL_CREATE1, 0), target)
	case image.FileInotify:
		c.moveDescriptor(c.CallResult("inotify_init1", unix.SYS_INOTIFY_INIT1, 0), target)
	case image.FileProcess:
		c.createProcessFile(file.Number, target)
	case image.FileSocket:
		c.createSocket(index)
	case image.FileSocketPair:
		c.createSocketPair(index)
	case image.FileKeptConnection:
		c.createKeptConnection(&file.Socket, target)
	case image.FileConnection:
		c.createResetConnection(&file.Socket, target)
	}
	if file.Flags&unix.O_PATH == 0 && (file.Flags&^unix.O_ACCMODE != 0 || file.Kind == image.FileInherited || index == c.state.Listener) {
		c.Call("set status flags", unix.SYS_FCNTL, target, unix.F_SETFL, file.Flags)
	}
}

func (c *compiler) openFile(file *image.File, target int) {
	if file.Capacity > 0 {
		// While a FIFO is open for both reading and writing, no open blocks.
		both := c.openInode(file.Inode, unix.O_RDWR)
		defer c.closeDescriptor(both)
		c.fillPipe(both, file)
	}
	c.moveDescriptor(c.openInode(file.Inode, file.Flags), target)
	if file.Position != 0 {
		c.Call("lseek", unix.SYS_LSEEK, target, file.Position, unix.SEEK_SET)
	}
}

func (c *compiler) fillPipe(writer syscallvm.Value, file *image.File) {
	const defaultCapacity = 16 * image.PageSize
	// Above fs.pipe-user-pages-soft, a user's new pipes have minPageCount pages and cannot grow.
	const minPageCount = 2
	pageCount := 0
	for _, content := range file.Queue {
		pageCount += (len(content) + image.PageSize - 1) / image.PageSize
	}
	if file.Capacity != defaultCapacity || pageCount > minPageCount {
		resized := c.NewLabel()
		c.JumpIfEqual(c.Try("set the pipe capacity", unix.SYS_FCNTL, writer, unix.F_SETPIPE_SZ, file.Capacity), file.Capacity, resized)
		// ENFILE, the error of pipe2 at the hard limit, tells the host that a later restore may succeed.
		c.Fail(fmt.Sprintf("set a pipe's capacity to %d bytes within fs.pipe-user-pages-soft and fs.pipe-max-size", file.Capacity), unix.ENFILE)
		c.Bind(resized)
	}
	for _, content := range file.Queue {
		c.CallExpect("refill a pipe", uint64(len(content)), unix.SYS_WRITE, writer, content, len(content))
	}
}

// createPipe creates all descriptions of a pipe when it is given the first.
func (c *compiler) createPipe(first int) {
	if c.state.Files[first].Peer != first {
		return
	}
	ends := c.Buffer(8)
	reader, writer := ends.Load(), ends.Add(4).Load()
	c.Call("pipe2", unix.SYS_PIPE2, ends, 0)
	c.fillPipe(writer, &c.state.Files[first])
	c.restoreOwner("set the owner of a pipe", unix.SYS_FCHOWN, writer, c.state.Files[first].PipeOwner)
	if c.state.IsMultiUser {
		c.Call("set the mode of a pipe", unix.SYS_FCHMOD, writer, c.state.Files[first].PipeMode)
	}
	unused := map[int]syscallvm.Value{unix.O_RDONLY: reader, unix.O_WRONLY: writer}
	for index := first; index < len(c.state.Files); index++ {
		file := &c.state.Files[index]
		if file.Kind != image.FilePipe || file.Peer != first {
			continue
		}
		target, accessMode := c.getFileDescriptor(index), file.Flags&unix.O_ACCMODE
		if end, found := unused[accessMode]; found {
			c.duplicateDescriptor(end, target, 0)
			delete(unused, accessMode)
		} else {
			c.duplicateDescriptor(reader, target, 0)
			c.moveDescriptor(c.CallResult("reopen a pipe", unix.SYS_OPEN, formatDescriptorPath(target), accessMode), target)
		}
	}
	c.closeDescriptor(reader)
	c.closeDescriptor(writer)
}

func (c *compiler) createProcessFile(pid, target int) {
	if pid == 0 {
		child, parent := &image.Process{PID: c.allocateThreadID(), Zombie: true}, c.NewLabel()
		c.entryPoints[child] = c.NewLabel()
		c.forkProcess(child)
		c.Jump(parent)
		c.compileProcess(child)
		c.Bind(parent)
		pid = child.PID
		defer c.Call("reap a child", unix.SYS_WAITID, unix.P_PID, pid, 0, unix.WEXITED, 0)
	}
	c.moveDescriptor(c.CallResult("pidfd_open", unix.SYS_PIDFD_OPEN, pid, 0), target)
}

func (c *compiler) createEventFile(file *image.File, target int) {
	flags := 0
	if file.Semaphore {
		flags = unix.EFD_SEMAPHORE
	}
	c.moveDescriptor(c.CallResult("eventfd", unix.SYS_EVENTFD2, 0, flags), target)
	if file.Count != 0 {
		c.Call("set the eventfd counter", unix.SYS_WRITE, target, c.Words(file.Count), 8)
	}
}

func (c *compiler) createTimerFile(file *image.File, target int) {
	const ioctlSetTicks = 0x40085400
	c.moveDescriptor(c.CallResult("timerfd_create", unix.SYS_TIMERFD_CREATE, file.Clock, 0), target)
	c.Call("timerfd_settime", unix.SYS_TIMERFD_SETTIME, target, file.TimerFlags, c.encodeTimerSetting(file.Setting), 0)
	if file.Count != 0 {
		c.Call("set the timerfd tick count", unix.SYS_IOCTL, target, ioctlSetTicks, c.Words(file.Count))
	}
}

// restoreDescriptors builds the descriptor table of a process. Apart from the
// app's descriptors, only the control descriptor remains open.
func (c *compiler) restoreDescriptors(process *image.Process) {
	created := map[int]bool{}
	for _, descriptor := range process.Descriptors {
		if c.state.Files[descriptor.File].BelongsToTask() && !created[descriptor.File] {
			if len(created) == 0 {
				c.waitForFlag(allStarted, futexShared)
			}
			created[descriptor.File] = true
			c.createFile(descriptor.File)
		}
	}
	for _, descriptor := range process.Descriptors {
		if !c.watched[descriptor.File] {
			c.watched[descriptor.File] = true
			c.restoreWatches(descriptor.File)
		}
	}
	c.closeDescriptors(0, c.descriptors.Control-1)
	for _, descriptor := range process.Descriptors {
		flags := 0
		if descriptor.CloseOnExec {
			flags = unix.O_CLOEXEC
		}
		c.duplicateDescriptor(c.getFileDescriptor(descriptor.File), descriptor.Number, flags)
	}
	// Closing any descriptor of a file releases its POSIX locks, so they come last.
	c.closeDescriptors(c.descriptors.Image, maxDescriptor)
	for _, descriptor := range process.Descriptors {
		for _, lock := range descriptor.Locks {
			c.restoreLock(descriptor.Number, lock)
		}
		if file := &c.state.Files[descriptor.File]; file.SignalOwner == process.PID {
			c.Call("F_SETOWN", unix.SYS_FCNTL, descriptor.Number, unix.F_SETOWN, process.PID)
			c.Call("set O_ASYNC", unix.SYS_FCNTL, descriptor.Number, unix.F_SETFL, file.Flags|unix.O_ASYNC)
		}
	}
}

// restoreWatches fills an epoll interest list. The kernel keys each entry by the
// descriptor number that added it, and a signalfd by the process that added it.
func (c *compiler) restoreWatches(index int) {
	const eventSize = 12
	epoll := c.getFileDescriptor(index)
	setWatch := func(operation int, watch image.Watch, events uint32) {
		event := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, events), watch.Data)
		c.duplicateDescriptor(c.getFileDescriptor(watch.File), watch.Number, 0)
		c.Call("epoll_ctl", unix.SYS_EPOLL_CTL, epoll, operation, watch.Number, event)
	}
	// epoll_ctl always adds EPOLLHUP and EPOLLERR, and only a delivery removes them from a one-shot entry.
	// Those entries come first, so that no other event is consumed.
	for _, watch := range c.state.Files[index].Watches {
		if watch.Events&unix.EPOLLHUP == 0 {
			isDisarmed := c.NewLabel()
			setWatch(unix.EPOLL_CTL_ADD, watch, watch.Events|unix.EPOLLIN|unix.EPOLLOUT)
			c.JumpIfEqual(c.CallResult("disarm an epoll entry", unix.SYS_EPOLL_WAIT, epoll, c.Buffer(eventSize), 1, 0), 1, isDisarmed)
			setWatch(unix.EPOLL_CTL_MOD, watch, watch.Events)
			c.Bind(isDisarmed)
		}
	}
	for _, watch := range c.state.Files[index].Watches {
		if watch.Events&unix.EPOLLHUP != 0 {
			setWatch(unix.EPOLL_CTL_ADD, watch, watch.Events)
		}
	}
}

func (c *compiler) restoreLock(descriptor int, lock image.Lock) {
	operation, lockType := unix.LOCK_SH, unix.F_RDLCK
	if lock.Exclusive {
		operation, lockType = unix.LOCK_EX, unix.F_WRLCK
	}
	switch lock.Kind {
	case image.LockFlock:
		c.Call("flock", unix.SYS_FLOCK, descriptor, operation|unix.LOCK_NB)
	case image.LockPOSIX:
		c.Call("F_SETLK", unix.SYS_FCNTL, descriptor, unix.F_SETLK, c.Words(lockType, lock.Start, lock.Length, 0))
	case image.LockOpenFile:
		c.Call("F_OFD_SETLK", unix.SYS_FCNTL, descriptor, unix.F_OFD_SETLK, c.Words(lockType, lock.Start, lock.Length, 0))
	}
}
