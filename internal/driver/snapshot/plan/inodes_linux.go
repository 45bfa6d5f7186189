package plan

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// assignUnlinkedInodes gives each file without a name a staging descriptor.
func (c *compiler) assignUnlinkedInodes() {
	for index := range c.state.Inodes {
		if c.state.Inodes[index].Kind == image.InodeUnlinked {
			c.unlinkedInodes[index] = c.getFileDescriptor(len(c.state.Files) + len(c.unlinkedInodes))
		}
	}
}

// createInodes recreates the scratch directories and the files without a name.
func (c *compiler) createInodes() {
	for index := range c.state.Inodes {
		inode := &c.state.Inodes[index]
		description := fmt.Sprintf("create %q", inode.Path)
		switch inode.Kind {
		case image.InodeDirectory:
			c.Call(description, unix.SYS_MKDIR, inode.Path, 0o700)
		case image.InodeSymlink:
			c.Call(description, unix.SYS_SYMLINK, inode.Target, inode.Path)
		case image.InodeHardLink:
			c.Call(description, unix.SYS_LINK, inode.Target, inode.Path)
		case image.InodeFIFO:
			c.Call(description, unix.SYS_MKNODAT, unix.AT_FDCWD, inode.Path, unix.S_IFIFO|0o600, 0)
		case image.InodeSocket: // createSocket replaces it if a socket is bound to it
			c.Call(description, unix.SYS_MKNODAT, unix.AT_FDCWD, inode.Path, unix.S_IFSOCK|0o600, 0)
		case image.InodeRegular:
			descriptor := c.CallResult(description, unix.SYS_OPEN, inode.Path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)
			c.writeContent(description, descriptor, inode)
			c.closeDescriptor(descriptor)
		case image.InodeUnlinked:
			if inode.IsExecutable {
				c.createDeletedExecutable(description, index)
				continue
			}
			descriptor := c.createUnlinkedFile(description, inode)
			c.writeContent(description, descriptor, inode)
			c.restoreOwner(description, unix.SYS_FCHOWN, descriptor, inode.Owner)
			// Each description is reopened through /proc, which needs the owner's access.
			c.Call(description, unix.SYS_FCHMOD, descriptor, inode.Mode|0o600)
			if inode.Seals != 0 { // F_SEAL_EXEC forbids a later change of the mode.
				c.Call(description, unix.SYS_FCNTL, descriptor, unix.F_ADD_SEALS, inode.Seals)
			}
			c.Call(description, unix.SYS_UTIMENSAT, descriptor, 0, c.encodeFileTimes(inode), 0)
			c.moveDescriptor(descriptor, c.unlinkedInodes[index])
		}
	}
}

func (c *compiler) createUnlinkedFile(description string, inode *image.Inode) syscallvm.Value {
	if inode.Target != "" {
		return c.CallResult(description, unix.SYS_OPEN, inode.Target, unix.O_TMPFILE|unix.O_RDWR, 0o600)
	}
	name := fmt.Sprintf("%.60s", strings.TrimPrefix(path.Base(inode.Path), "memfd:"))
	return c.CallResult(description, unix.SYS_MEMFD_CREATE, name, unix.MFD_ALLOW_SEALING)
}

// createDeletedExecutable creates the file below the working directory: see image.Summary.DeletedExecutables.
// /proc shows its path from the root of that detached mount, so /proc/self/exe has its original target.
func (c *compiler) createDeletedExecutable(description string, index int) {
	inode := &c.state.Inodes[index]
	name := strings.TrimPrefix(inode.Path, "/")
	for end := range len(name) {
		if name[end] == '/' {
			c.Call(description, unix.SYS_MKDIR, name[:end], 0o700)
			defer c.Call(description, unix.SYS_RMDIR, name[:end])
		}
	}
	writer := c.CallResult(description, unix.SYS_OPEN, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)
	c.writeContent(description, writer, inode)
	c.restoreOwner(description, unix.SYS_FCHOWN, writer, inode.Owner)
	c.Call(description, unix.SYS_FCHMOD, writer, inode.Mode)
	c.Call(description, unix.SYS_UTIMENSAT, writer, 0, c.encodeFileTimes(inode), 0)
	c.closeDescriptor(writer) // A file that is open for writing cannot be executed.
	c.moveDescriptor(c.CallResult(description, unix.SYS_OPEN, name, unix.O_RDONLY), c.unlinkedInodes[index])
	c.Call(description, unix.SYS_UNLINK, name)
}

// restoreInodeAttributes follows createFiles, which binds sockets and fills FIFOs.
// A directory may deny access to its entries, so it follows them.
func (c *compiler) restoreInodeAttributes() {
	for index, inode := range slices.Backward(c.state.Inodes) {
		description := fmt.Sprintf("set the attributes of %q", inode.Path)
		switch inode.Kind {
		case image.InodeScratchRoot, image.InodeDirectory, image.InodeRegular, image.InodeFIFO, image.InodeSocket,
			image.InodeBoundSocket, image.InodeSymlink:
			c.restoreOwner(description, unix.SYS_LCHOWN, inode.Path, inode.Owner)
			if inode.Kind != image.InodeSymlink {
				c.Call(description, unix.SYS_CHMOD, inode.Path, inode.Mode)
			}
			c.Call(description, unix.SYS_UTIMENSAT, unix.AT_FDCWD, inode.Path, c.encodeFileTimes(&inode), unix.AT_SYMLINK_NOFOLLOW)
		case image.InodeUnlinked:
			// A mapped file keeps the access that createInodes added, because each process reopens it later.
			if inode.Mode&0o600 == 0 && !c.isInodeMapped(index) {
				c.Call(description, unix.SYS_FCHMOD, c.unlinkedInodes[index], inode.Mode)
			}
		}
	}
}

func (c *compiler) isInodeMapped(index int) bool {
	return slices.ContainsFunc(c.state.Processes, func(process image.Process) bool {
		return slices.ContainsFunc(process.Mappings, func(mapping image.Mapping) bool {
			return mapping.Kind == image.MappingFile && mapping.Inode == index
		})
	})
}

func (c *compiler) encodeFileTimes(inode *image.Inode) syscallvm.Value {
	accessTime, modTime := unix.NsecToTimespec(inode.AccessTime), unix.NsecToTimespec(inode.ModTime)
	return c.Words(accessTime.Sec, accessTime.Nsec, modTime.Sec, modTime.Nsec)
}

func (c *compiler) writeContent(description string, descriptor syscallvm.Value, inode *image.Inode) {
	c.Call(description, unix.SYS_FTRUNCATE, descriptor, inode.Size)
	for _, segment := range inode.Segments {
		c.Call(description, unix.SYS_LSEEK, descriptor, segment.Start, unix.SEEK_SET)
		for done := uint64(0); done < segment.Size(); done += maxTransferSize {
			size := min(segment.Size()-done, maxTransferSize)
			c.CallExpect(description, size, unix.SYS_SENDFILE, descriptor, c.descriptors.Image, c.Words(segment.Offset+done), size)
		}
	}
}

func formatDescriptorPath(descriptor int) string { return fmt.Sprintf("/proc/self/fd/%d", descriptor) }

// openInode opens a new description of an inode, and checks a system file
// against its saved size and modification time.
func (c *compiler) openInode(index, flags int) syscallvm.Value {
	inode := &c.state.Inodes[index]
	openPath := inode.Path
	if inode.Kind == image.InodeUnlinked {
		openPath = formatDescriptorPath(c.unlinkedInodes[index])
	}
	descriptor := c.CallResult(fmt.Sprintf("open %q", inode.Path), unix.SYS_OPEN, openPath, flags|unix.O_NOCTTY)
	if inode.Kind == image.InodeHost {
		const statSize, sizeOffset, modTimeOffset = 144, 48, 88
		status, changed, unchanged := c.Buffer(statSize), c.NewLabel(), c.NewLabel()
		c.Call("fstat", unix.SYS_FSTAT, descriptor, status)
		c.JumpIfNotEqual(status.Add(sizeOffset).Load(), int32(inode.Size), changed)
		c.JumpIfEqual(status.Add(modTimeOffset).Load(), int32(unix.NsecToTimespec(inode.ModTime).Sec), unchanged)
		c.Bind(changed)
		c.Fail(fmt.Sprintf("%q differs from the file that the app had mapped", inode.Path), ErrnoChangedFile)
		c.Bind(unchanged)
	}
	return descriptor
}
