package checkpoint

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// openFile is one of the app's open file descriptions.
type openFile struct {
	owner      *process // the first process that has it,
	number     int      // at this descriptor
	descriptor int      // our duplicate
	id         procfs.FileID
	status     unix.Stat_t
	path       string
	deleted    bool
	info       *procfs.Fields
}

func (f *openFile) close() { unix.Close(f.descriptor) }

// formatProcPath returns a path that opens a new description of the same inode.
func (f *openFile) formatProcPath() string { return "/proc/self/fd/" + strconv.Itoa(f.descriptor) }

// openForReading prefers the app's own description, because the file's mode may
// deny a new one. The caller may change its position.
func (f *openFile) openForReading() (*os.File, error) {
	if f.info.GetNumber("flags", 8)&(unix.O_WRONLY|unix.O_PATH|unix.O_DIRECT) != 0 {
		return os.Open(f.formatProcPath())
	}
	duplicate, err := unix.FcntlInt(uintptr(f.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	return os.NewFile(uintptr(duplicate), f.path), err
}

func (f *openFile) wrapError(err error) error {
	return f.owner.wrapError(fmt.Errorf("descriptor %d %q: %w", f.number, f.path, err))
}

func (s *saver) saveDescriptors() error {
	descriptorCount := 0
	for _, process := range s.processes {
		if process.Zombie {
			continue
		}
		numbers, err := procfs.ListNumbers(process.hostPID, "fd")
		if descriptorCount += len(numbers); descriptorCount > maxDescriptorCount {
			return newUnsupportedError("more than %d descriptors", maxDescriptorCount)
		}
		if err == nil {
			err = s.readDescriptorTable(process, numbers)
		}
		if err != nil {
			return process.wrapError(err)
		}
	}
	inherited := s.findInheritedFiles()
	s.state.Files = make([]image.File, len(s.openFiles))
	for index := range s.openFiles {
		if err := s.saveFile(index, inherited); err != nil {
			return s.openFiles[index].wrapError(err)
		}
	}
	if err := s.matchSocketPairs(); err != nil {
		return err
	}
	if err := s.matchLoopbackConnections(); err != nil {
		return err
	}
	return s.selectListener()
}

func (s *saver) readDescriptorTable(p *process, numbers []int) error {
	pidfd, err := unix.PidfdOpen(p.hostPID, 0)
	if err != nil {
		return fmt.Errorf("pidfd_open: %w", err)
	}
	defer unix.Close(pidfd)
	for _, number := range numbers {
		if err := s.checkAbort(); err != nil {
			return err
		}
		open := openFile{owner: p, number: number}
		if open.info, err = procfs.ReadFields(p.hostPID, "fdinfo/"+strconv.Itoa(number)); err != nil {
			return err
		}
		descriptor := image.Descriptor{Number: number, CloseOnExec: open.info.GetNumber("flags", 8)&unix.O_CLOEXEC != 0}
		if descriptor.File, err = s.internFile(open, pidfd); err != nil {
			return fmt.Errorf("descriptor %d: %w", number, err)
		}
		for _, value := range open.info.GetAll("lock") {
			lock, err := procfs.ParseLock(value)
			if err != nil {
				return newUnsupportedError("descriptor %d: %v", number, err)
			}
			descriptor.Locks = append(descriptor.Locks, lock)
		}
		p.Descriptors = append(p.Descriptors, descriptor)
	}
	return nil
}

// internFile returns the index of the description that open refers to.
func (s *saver) internFile(open openFile, pidfd int) (index int, err error) {
	name := "fd/" + strconv.Itoa(open.number)
	if err := unix.Stat(procfs.FormatPath(open.owner.hostPID, name), &open.status); err != nil {
		return 0, fmt.Errorf("stat: %w", err)
	}
	open.id = procfs.FileID{Device: open.status.Dev, Inode: open.status.Ino}
	position, found := slices.BinarySearchFunc(s.sortedFiles, &open, func(index int, target *openFile) int {
		other := &s.openFiles[index]
		order, compareErr := compareResources(other.owner.hostPID, target.owner.hostPID, kcmpFile, other.number, target.number)
		err = cmp.Or(err, compareErr)
		return order
	})
	if err != nil {
		return 0, err
	} else if found {
		return s.sortedFiles[position], nil
	}
	if open.path, open.deleted, err = s.readPathLink(open.owner.hostPID, name); err != nil {
		return 0, err
	}
	if !s.Descriptors.TryAcquire(s.Project, 1) {
		return 0, fmt.Errorf("the project's share of the host's descriptors is used up: %w", unix.EMFILE)
	}
	if open.descriptor, err = unix.PidfdGetfd(pidfd, open.number, 0); err != nil {
		s.Descriptors.Release(s.Project, 1)
		return 0, fmt.Errorf("pidfd_getfd: %w", err)
	}
	index = len(s.openFiles)
	s.sortedFiles = slices.Insert(s.sortedFiles, position, index)
	s.openFiles = append(s.openFiles, open)
	return index, nil
}

// findInheritedFiles maps the index of each file that init also holds to init's
// descriptor. A pipe that the app reopened, as /dev/stdout, counts too.
func (s *saver) findInheritedFiles() map[int]int {
	inherited := map[int]int{}
	for number := image.InheritedDescriptorLimit - 1; number >= 0; number-- {
		var status unix.Stat_t
		if unix.Stat(procfs.FormatPath(s.InitPID, "fd/"+strconv.Itoa(number)), &status) != nil {
			continue
		}
		for index := range s.openFiles {
			if open := &s.openFiles[index]; open.id == (procfs.FileID{Device: status.Dev, Inode: status.Ino}) {
				if same, _ := isSameResource(s.InitPID, open.owner.hostPID, kcmpFile, number, open.number); same || status.Mode&unix.S_IFMT == unix.S_IFIFO {
					inherited[index] = number
				}
			}
		}
	}
	return inherited
}

// saveWatches saves an epoll interest list. An entry outlives the descriptor
// through which it was added, so the file is identified with kcmp.
func (s *saver) saveWatches(epoll *openFile, file *image.File) error {
	occurrences := map[int]uint32{}
	for _, value := range epoll.info.GetAll("tfd") {
		watch, err := procfs.ParseWatch(value)
		if err := cmp.Or(err, s.checkAbort()); err != nil {
			return err
		}
		if s.watchCount++; s.watchCount > maxDescriptorCount {
			return newUnsupportedError("more than %d epoll entries", maxDescriptorCount)
		}
		slot := [3]uint32{uint32(epoll.number), uint32(watch.Number), occurrences[watch.Number]}
		occurrences[watch.Number]++
		if watch.File = s.findWatchedFile(epoll.owner, &slot); watch.File == image.NoIndex {
			return newUnsupportedError("the epoll entry of closed descriptor %d", watch.Number)
		}
		file.Watches = append(file.Watches, watch)
	}
	return nil
}

// findWatchedFile returns the index of the file in a struct kcmp_epoll_slot.
func (s *saver) findWatchedFile(owner *process, slot *[3]uint32) int {
	compareFile := func(index int, slot *[3]uint32) int {
		open := &s.openFiles[index]
		order, _, _ := unix.Syscall6(unix.SYS_KCMP, uintptr(open.owner.hostPID), uintptr(owner.hostPID), kcmpEpollTarget, uintptr(open.number), uintptr(unsafe.Pointer(slot)), 0)
		return decodeResourceOrder(order)
	}
	for _, descriptor := range owner.Descriptors {
		if descriptor.Number == int(slot[1]) && compareFile(descriptor.File, slot) == 0 {
			return descriptor.File
		}
	}
	if position, found := slices.BinarySearchFunc(s.sortedFiles, slot, compareFile); found {
		return s.sortedFiles[position]
	}
	return image.NoIndex
}
