package checkpoint

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// savedFileFlags excludes the flags that only affect how a file is opened.
const savedFileFlags = unix.O_ACCMODE | unix.O_APPEND | unix.O_NONBLOCK | unix.O_SYNC | unix.O_DIRECT | unix.O_PATH

func (s *saver) saveFile(index int, inherited map[int]int) (err error) {
	open, file := &s.openFiles[index], &s.state.Files[index]
	flags := int(open.info.GetNumber("flags", 8))
	file.Flags = flags & savedFileFlags
	if flags&unix.O_ASYNC != 0 {
		if err := s.saveSignalOwner(open, file); err != nil {
			return err
		}
	}
	number, isInherited := inherited[index]
	switch fileType := open.status.Mode & unix.S_IFMT; {
	case isInherited:
		file.Kind, file.Number = image.FileInherited, number
	case strings.HasPrefix(open.path, "socket:"):
		err = s.saveSocket(open, file)
	case fileType == unix.S_IFIFO:
		err = s.savePipe(index)
	case !strings.HasPrefix(open.path, "/"):
		err = s.saveAnonymousFile(open, file)
	case fileType == unix.S_IFCHR && isTerminal(open.status.Rdev):
		err = newUnsupportedError("an open terminal")
	case fileType == unix.S_IFLNK, strings.HasPrefix(open.path, "/proc/") && strings.Contains(open.path, "/fdinfo/"):
		err = newUnsupportedError("a descriptor of a symbolic link or of an fdinfo file")
	case !open.deleted:
		file.Kind, file.Inode, file.Position = image.FileInode, s.internPath(open.path), int64(open.info.GetInt("pos"))
		switch {
		case strings.HasPrefix(open.path, "/proc/"):
			file.Kind = image.FileProc
		case fileType == unix.S_IFDIR:
			file.Position, err = s.saveDirectoryPosition(open, file.Position)
		case fileType == unix.S_IFREG && !strings.HasPrefix(open.path, "/sys/"):
			file.Inode, err = s.internMappedPath(open.path), checkDatabaseFile(open, flags)
		}
	case fileType == unix.S_IFREG && open.status.Nlink == 0:
		file.Kind, file.Position = image.FileInode, int64(open.info.GetInt("pos"))
		file.Inode, err = s.saveUnlinkedFile(open)
	default:
		err = newUnsupportedError("a deleted directory, or a deleted name of a file with other links,")
	}
	if err != nil {
		return err
	}
	return open.info.Err()
}

// saveSignalOwner saves which process receives SIGIO for a file with O_ASYNC.
func (s *saver) saveSignalOwner(open *openFile, file *image.File) error {
	owner, err := unix.FcntlInt(uintptr(open.descriptor), unix.F_GETOWN, 0)
	signal, _ := unix.FcntlInt(uintptr(open.descriptor), unix.F_GETSIG, 0)
	if err != nil || signal != 0 || owner != open.owner.hostPID {
		return newUnsupportedError("O_ASYNC with F_SETSIG or with another process as the owner")
	}
	file.SignalOwner = open.owner.PID
	return nil
}

func (s *saver) saveAnonymousFile(open *openFile, file *image.File) error {
	switch name := strings.Trim(strings.TrimPrefix(open.path, "anon_inode:"), "[]"); name {
	case "eventfd":
		file.Kind, file.Count = image.FileEvent, open.info.GetNumber("eventfd-count", 16)
		file.Semaphore = slices.Contains(open.info.GetAll("eventfd-semaphore"), "1")
	case "signalfd":
		file.Kind, file.SignalMask = image.FileSignal, open.info.GetNumber("sigmask", 16)
	case "eventpoll":
		file.Kind = image.FileEpoll
		return s.saveWatches(open, file)
	case "timerfd":
		return s.saveTimerFile(open, file)
	case "pidfd":
		if file.Kind = image.FileProcess; slices.Contains(open.info.GetAll("Pid"), "-1") {
			return nil
		}
		index := slices.IndexFunc(s.processes, func(p *process) bool {
			return slices.Contains(open.info.GetAll("Pid"), strconv.Itoa(p.hostPID)) && (p == open.owner || p.ParentPID == open.owner.PID)
		})
		if index < 0 {
			return newUnsupportedError("a pidfd of a process other than a child")
		}
		file.Number = s.processes[index].PID
	case "inotify":
		if file.Kind = image.FileInotify; len(open.info.GetAll("inotify wd")) > 0 {
			return newUnsupportedError("an inotify watch (turn off file watching or automatic reloading)")
		}
	default:
		return newUnsupportedError("a descriptor of type %s", name)
	}
	return nil
}

func (s *saver) saveTimerFile(open *openFile, file *image.File) (err error) {
	// timerfd_gettime also brings the tick count of a periodic timer up to date.
	var setting unix.ItimerSpec
	if err := unix.TimerfdGettime(open.descriptor, &setting); err != nil {
		return fmt.Errorf("timerfd_gettime: %w", err)
	}
	readAt := time.Now()
	if open.info, err = procfs.ReadFields(open.owner.hostPID, "fdinfo/"+strconv.Itoa(open.number)); err != nil {
		return err
	}
	file.Kind, file.Clock, file.Count = image.FileTimer, open.info.GetInt("clockid"), open.info.GetNumber("ticks", 10)
	file.Setting = image.TimerSetting{setting.Interval.Sec, setting.Interval.Nsec, setting.Value.Sec, setting.Value.Nsec}
	var unreadCount int64
	if file.Setting.IsPeriodic() { // TFD_IOC_SET_TICKS would overwrite the first expiration of the sleep.
		unreadCount, file.Count = int64(file.Count), 0
		if hasExpiredAgain := slices.Contains(open.info.GetAll("it_value"), "(0, 0)"); hasExpiredAgain {
			unreadCount = max(unreadCount-1, 0) // That expiration is the one in setting.
		}
	}
	file.TimerFlags = s.registerTimer(file.Clock, &file.Setting, readAt, unreadCount) |
		int(open.info.GetNumber("settime flags", 8))&unix.TFD_TIMER_CANCEL_ON_SET
	return nil
}

// savePipe saves one description of a pipe or FIFO. The first one of each pipe
// holds the unread data.
func (s *saver) savePipe(index int) error {
	open, file := &s.openFiles[index], &s.state.Files[index]
	if file.Flags&unix.O_DIRECT != 0 {
		return newUnsupportedError("a pipe in packet mode")
	}
	if file.Kind = image.FilePipe; strings.HasPrefix(open.path, "/") && !open.deleted {
		file.Kind, file.Inode = image.FileInode, s.internPath(open.path)
		request := []unix.PollFd{{Fd: int32(open.descriptor)}}
		_, _ = unix.Poll(request, 0) // A signal can interrupt it only if there is no event.
		file.AwaitsWriter = file.Flags&(unix.O_ACCMODE|unix.O_PATH) == unix.O_RDONLY && request[0].Revents&unix.POLLHUP == 0
	}
	file.PipeOwner, file.PipeMode = convertOwner(s.IDs, open.status.Uid, open.status.Gid), open.status.Mode&permissionBits
	for s.openFiles[file.Peer].id != open.id {
		file.Peer++
	}
	reader, err := unix.Open(open.formatProcPath(), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open the read end: %w", err)
	}
	defer unix.Close(reader)
	if file.Capacity, err = unix.FcntlInt(uintptr(reader), unix.F_GETPIPE_SZ, 0); err != nil {
		return fmt.Errorf("F_GETPIPE_SZ: %w", err)
	}
	size, err := unix.IoctlGetInt(reader, unix.TIOCINQ)
	if err != nil || size == 0 || file.Peer != index {
		return err
	}
	content, err := peekPipe(reader, file.Capacity, size)
	if err != nil {
		return fmt.Errorf("copy %d unread bytes: %w", size, err)
	}
	return s.appendToQueue(file, content)
}

// peekPipe returns the size unread bytes of a pipe, and leaves them in it.
func peekPipe(reader, capacity, size int) ([]byte, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, err
	}
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	_, _ = unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, capacity) // a pipe that is too small gives a short read
	if _, err := unix.Tee(reader, ends[1], size, unix.SPLICE_F_NONBLOCK); err != nil {
		return nil, err
	}
	content := make([]byte, size)
	if length, err := unix.Read(ends[0], content); length != size {
		return nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return content, nil
}

func (s *saver) appendToQueue(file *image.File, message []byte) error {
	if s.queuedBytes += len(message) + 1; s.queuedBytes > maxQueuedBytes {
		return newUnsupportedError("more than %d unread bytes in pipes and sockets", maxQueuedBytes)
	}
	file.Queue = append(file.Queue, slices.Clone(message))
	return nil
}
