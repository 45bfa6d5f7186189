package checkpoint

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const permissionBits = 0o7777

// parsePath converts a path shown by /proc to a path in the sandbox.
func (s *saver) parsePath(shown string) (sandboxPath string, deleted bool) {
	if s.rootPrefix != "/" {
		if shown == s.rootPrefix {
			shown = "/"
		} else if rest, found := strings.CutPrefix(shown, s.rootPrefix+"/"); found {
			shown = "/" + rest
		}
	}
	if sandboxPath, deleted = strings.CutSuffix(shown, " (deleted)"); deleted {
		if _, err := s.root.Lstat("." + shown); err == nil {
			return shown, false // the suffix is part of the name
		}
	}
	return sandboxPath, deleted
}

func (s *saver) readPathLink(pid int, name string) (sandboxPath string, deleted bool, err error) {
	shown, err := os.Readlink(procfs.FormatPath(pid, name))
	sandboxPath, deleted = s.parsePath(shown)
	return sandboxPath, deleted, err
}

// internPath returns the index of the inode at sandboxPath.
func (s *saver) internPath(sandboxPath string) int {
	index, found := s.inodeByPath[sandboxPath]
	if !found {
		index = len(s.state.Inodes)
		s.inodeByPath[sandboxPath] = index
		s.state.Inodes = append(s.state.Inodes, image.Inode{Kind: image.InodeExisting, Path: sandboxPath})
	}
	return index
}

// internMappedPath is internPath for a mapped or open file. If that is one of the host's
// own files, a restore checks that it is unchanged: saved memory holds pointers
// into a library, or offsets into an archive, and is meaningless with another version of it.
func (s *saver) internMappedPath(sandboxPath string) int {
	index := s.internPath(sandboxPath)
	if inode := &s.state.Inodes[index]; inode.Kind == image.InodeExisting && !s.HasOwnRoot {
		inside, insideErr := s.root.Lstat("." + sandboxPath)
		outside, outsideErr := os.Lstat(sandboxPath)
		if insideErr == nil && outsideErr == nil && inside.Mode().IsRegular() && inside.Size() == outside.Size() && inside.ModTime().Equal(outside.ModTime()) {
			inode.Kind, inode.Size, inode.ModTime = image.InodeHost, uint64(inside.Size()), inside.ModTime().UnixNano()
		}
	}
	return index
}

func (s *saver) saveScratchDirectories() error {
	for _, directory := range s.ScratchDirectories {
		if err := s.saveEntry(path.Clean(directory)); err != nil {
			return fmt.Errorf("scratch directory %s: %w", directory, err)
		}
		s.state.Inodes[s.internPath(path.Clean(directory))].Kind = image.InodeScratchRoot
	}
	return nil
}

func (s *saver) saveDirectory(directory string) error {
	file, err := s.root.OpenFile("."+directory, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	names, err := file.Readdirnames(maxInodeCount + 1)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err := errors.Join(err, checkExtendedAttributes(file, directory), file.Close()); err != nil {
		return err
	}
	for _, name := range slices.Backward(names) { // tmpfs lists the newest entry first. See hasReproducibleOffsets.
		if err := s.saveEntry(path.Join(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

func (s *saver) saveInodeAttributes(inode *image.Inode, status *syscall.Stat_t) {
	inode.Mode, inode.Owner = status.Mode&permissionBits, convertOwner(s.IDs, status.Uid, status.Gid)
	inode.ModTime, inode.AccessTime = status.Mtim.Nano(), status.Atim.Nano()
}

func (s *saver) saveEntry(entryPath string) error {
	if len(s.state.Inodes) >= maxInodeCount || len(entryPath) >= unix.PathMax {
		return newUnsupportedError("more than %d files, or a path of more than %d bytes,", maxInodeCount, unix.PathMax-1)
	}
	info, err := s.root.Lstat("." + entryPath)
	if err != nil {
		return err
	}
	status := info.Sys().(*syscall.Stat_t)
	index := s.internPath(entryPath)
	inode := &s.state.Inodes[index]
	s.saveInodeAttributes(inode, status)
	id := procfs.FileID{Device: status.Dev, Inode: status.Ino}
	if first, found := s.scratchInode[id]; found && !info.IsDir() {
		inode.Kind, inode.Target = image.InodeHardLink, s.state.Inodes[first].Path
		return nil
	}
	s.scratchInode[id] = index

	switch info.Mode().Type() {
	case fs.ModeDir:
		inode.Kind = image.InodeDirectory
		return s.saveDirectory(entryPath)
	case fs.ModeSymlink:
		inode.Kind = image.InodeSymlink
		inode.Target, err = s.root.Readlink("." + entryPath)
		return err
	case fs.ModeNamedPipe:
		inode.Kind = image.InodeFIFO
		return nil
	case fs.ModeSocket:
		inode.Kind = image.InodeSocket
		return nil
	case 0:
		file, err := s.root.Open("." + entryPath)
		if err != nil {
			return err
		}
		defer file.Close()
		inode.Kind, inode.Size = image.InodeRegular, uint64(info.Size())
		return errors.Join(checkExtendedAttributes(file, entryPath), s.writeFileContent(inode, file))
	}
	return newUnsupportedError("the device node %q", entryPath)
}

// saveUnlinkedFile returns the index of the inode of a deleted file or a memfd.
func (s *saver) saveUnlinkedFile(open *openFile) (int, error) {
	file, err := open.openForReading()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	defer func() { _, _ = file.Seek(int64(open.info.GetInt("pos")), io.SeekStart) }() // the position was valid
	return s.saveUnlinkedInode(file, open.path, &open.status)
}

// saveDeletedExecutable returns the index of the inode of p's executable, which had the name sandboxPath.
func (s *saver) saveDeletedExecutable(p *process, sandboxPath string) (int, error) {
	unsupported := newUnsupportedError("the deleted or replaced executable %q", sandboxPath)
	if s.Suspension == nil || strings.HasPrefix(sandboxPath, "/memfd:") { // Clones would run an outdated version indefinitely.
		return 0, unsupported
	}
	file, err := os.Open(procfs.FormatPath(p.hostPID, "exe"))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", unsupported, err)
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return 0, err
	}
	_, hasOtherName := s.scratchInode[procfs.FileID{Device: status.Dev, Inode: status.Ino}]
	if hasOtherName || status.Mode&0o500 != 0o500 { // The app's user owns the restored file.
		return 0, unsupported
	}
	index, err := s.saveUnlinkedInode(file, sandboxPath, &status)
	if err != nil {
		return 0, err
	}
	inode := &s.state.Inodes[index]
	if inode.Path != sandboxPath || inode.Target != "" {
		return 0, unsupported
	}
	inode.IsExecutable = true
	return index, nil
}

// saveUnlinkedInode saves file once, and returns the index of its inode. It changes the position of file.
func (s *saver) saveUnlinkedInode(file *os.File, sandboxPath string, status *unix.Stat_t) (int, error) {
	id, err := readMappedFileID(file)
	if index, found := s.unlinkedInode[id]; found || err != nil {
		return index, err
	}
	inode := image.Inode{
		Kind: image.InodeUnlinked, Path: sandboxPath,
		Mode: status.Mode & permissionBits, Owner: convertOwner(s.IDs, status.Uid, status.Gid), Size: uint64(status.Size),
		ModTime: status.Mtim.Nano(), AccessTime: status.Atim.Nano(),
	}
	if strings.HasPrefix(sandboxPath, "/memfd:") {
		if inode.Seals, err = unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0); err != nil {
			return 0, err
		}
	}
	if path.Base(sandboxPath) == "#"+strconv.FormatUint(id.Inode, 10) { // It is from O_TMPFILE, so linkat can give it a name.
		if info, err := s.root.Lstat("." + path.Dir(sandboxPath)); err == nil && info.IsDir() && info.Mode()&0o300 == 0o300 {
			inode.Target = path.Dir(sandboxPath)
		}
	}
	if err := s.writeFileContent(&inode, file); err != nil {
		return 0, err
	}
	s.unlinkedInode[id] = len(s.state.Inodes)
	s.state.Inodes = append(s.state.Inodes, inode)
	return s.unlinkedInode[id], nil
}

// readMappedFileID returns the ID that maps shows for file. On an overlay, stat shows another.
func readMappedFileID(file *os.File) (procfs.FileID, error) {
	address, err := unix.MmapPtr(int(file.Fd()), 0, nil, image.PageSize, unix.PROT_NONE, unix.MAP_PRIVATE)
	if err != nil {
		return procfs.FileID{}, fmt.Errorf("mmap: %w", err)
	}
	defer func() { _ = unix.MunmapPtr(address, image.PageSize) }()
	finder, err := procfs.OpenAreaFinder(os.Getpid())
	if err != nil {
		return procfs.FileID{}, err
	}
	defer finder.Close()
	areas, err := finder.FindAreas(image.Range{Start: uint64(uintptr(address)), End: uint64(uintptr(address)) + 1})
	if len(areas) == 0 {
		return procfs.FileID{}, cmp.Or(err, errors.New("maps omits a new mapping"))
	}
	return areas[0].File, nil
}

// saveMappingLock finds a flock whose descriptor the app has closed after it mapped the file.
func (s *saver) saveMappingLock(index int) error {
	inode := &s.state.Inodes[index]
	if inode.Kind == image.InodeHost {
		return nil
	}
	file, err := s.root.OpenFile("."+inode.Path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil || slices.ContainsFunc(s.openFiles, func(open openFile) bool {
		return open.id == procfs.FileID{Device: status.Dev, Inode: status.Ino} && strings.Contains(strings.Join(open.info.GetAll("lock"), " "), "FLOCK")
	}) {
		return err
	}
	defer func() { _ = unix.Flock(int(file.Fd()), unix.LOCK_UN) }() // A child that the host is forking can delay the close.
	if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil {
		inode.MappingLock = unix.LOCK_EX
	} else if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		inode.MappingLock = unix.LOCK_SH
	}
	return nil
}

// writeFileContent saves the parts of file that are not holes.
func (s *saver) writeFileContent(inode *image.Inode, file *os.File) error {
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		if end, err = file.Seek(start, unix.SEEK_HOLE); err != nil {
			return err
		}
		if err := s.writeContent(inode, image.Range{Start: uint64(start), End: uint64(end)}, io.NewSectionReader(file, start, end-start)); err != nil {
			return err
		}
	}
}

// writeContent saves content as the given positions of inode, except for pages
// of zeros.
func (s *saver) writeContent(inode *image.Inode, positions image.Range, content io.Reader) error {
	if err := s.checkSize(positions.Size()); err != nil {
		return err
	}
	s.writer.SetTier(pagefile.Startup)
	content = bufio.NewReaderSize(content, int(min(positions.Size(), 256<<10)))
	buffer := make([]byte, image.PageSize)
	for position := positions.Start; position < positions.End; position += image.PageSize {
		extent := image.Range{Start: position, End: min(position+image.PageSize, positions.End)}
		page := buffer[:extent.Size()]
		if err := s.checkAbortAt(position); err != nil {
			return err
		}
		if _, err := io.ReadFull(content, page); err != nil {
			return fmt.Errorf("read %q at position %d: %w", inode.Path, position, err)
		}
		if !procfs.IsZero(page) {
			inode.Segments = image.AppendSegment(inode.Segments, image.Segment{Range: extent, Offset: s.writer.Offset()})
			if _, err := s.writer.Write(page); err != nil {
				return err
			}
		}
	}
	return nil
}
