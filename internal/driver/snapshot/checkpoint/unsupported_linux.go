package checkpoint

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// checkDatabaseFile rejects an open SQLite database. A restore changes device and
// inode numbers, after which SQLite refuses writes, and no longer recognizes two
// connections to one file. A new database is an empty file until its first write.
func checkDatabaseFile(open *openFile, flags int) error {
	const magic = "SQLite format 3\x00"
	if open.status.Size == 0 && flags&(unix.O_ACCMODE|unix.O_APPEND) == unix.O_RDWR {
		return newUnsupportedError("an open, empty database or lock file, whose inode number would change,")
	}
	if flags&(unix.O_WRONLY|unix.O_PATH) != 0 {
		return nil
	}
	var header [len(magic)]byte
	if _, err := unix.Pread(open.descriptor, header[:], 0); err == nil && string(header[:]) == magic {
		return newUnsupportedError("an open SQLite database, whose inode number would change,")
	}
	return nil
}

// isTerminal takes the number of a character device. Opening its path again would not give the same terminal.
func isTerminal(device uint64) bool {
	const alternateTerminalMajor, pseudoterminalMajor = 5, 136 // the first is that of /dev/tty and /dev/ptmx
	return unix.Major(device) == alternateTerminalMajor || unix.Major(device) == pseudoterminalMajor
}

// checkExtendedAttributes ignores the labels that a security module gives to every file.
func checkExtendedAttributes(file *os.File, sandboxPath string) error {
	size, err := unix.Flistxattr(int(file.Fd()), nil)
	if err != nil || size == 0 {
		return err
	}
	names := make([]byte, size)
	if _, err := unix.Flistxattr(int(file.Fd()), names); err != nil {
		return err
	}
	for name := range strings.SplitSeq(string(names), "\x00") {
		if name != "" && !strings.HasPrefix(name, "security.") {
			return newUnsupportedError("the extended attribute %q of %q", name, sandboxPath)
		}
	}
	return nil
}

// checkScheduling takes the status and stat files of a thread.
func (s *saver) checkScheduling(status *procfs.Fields, stat *procfs.Stat) error {
	const policyField, affinityKey = 41, "Cpus_allowed_list"
	if policy := stat.Numbers[policyField]; policy != s.initStat.Numbers[policyField] {
		return newUnsupportedError("a thread with scheduling policy %d", policy)
	}
	if affinity := status.GetAll(affinityKey); !slices.Equal(affinity, s.initStatus.GetAll(affinityKey)) {
		return newUnsupportedError("a thread with the CPU affinity %s", affinity)
	}
	return nil
}

// checkSystemVObjects rejects every object in the app's IPC namespace, also one that no process has attached.
func (p *process) checkSystemVObjects() error {
	if p.PID != image.RootPID {
		return nil
	}
	const sharedMemoryInfo, semaphoreInfo, messageInfo = 14, 19, 12 // SHM_INFO, SEM_INFO and MSG_INFO
	for _, kind := range []struct {
		name       string
		number     int
		arguments  []uint64
		countIndex int // of used_ids, semusz or msgpool
	}{
		{"System V shared memory", unix.SYS_SHMCTL, []uint64{0, sharedMemoryInfo, outputAddress}, 0},
		{"a System V semaphore set", unix.SYS_SEMCTL, []uint64{0, 0, semaphoreInfo, outputAddress}, 7},
		{"a System V message queue", unix.SYS_MSGCTL, []uint64{0, messageInfo, outputAddress}, 0},
	} {
		var fields [8]int32
		switch err := p.queryKernel(p.threads[0], &fields, kind.number, kind.arguments...); {
		case errors.Is(err, unix.ENOSYS): // The app cannot have made the call either.
			return nil
		case err != nil:
			return err
		case fields[kind.countIndex] > 0:
			return newUnsupportedError("%s", kind.name)
		}
	}
	return nil
}

// checkLandlock rejects a process whose main thread is in a Landlock domain. The
// kernel does not report that, but limits a thread to 16 layers, so the check adds
// 16 that forbid only the creation of block devices.
func (p *process) checkLandlock() error {
	const maxLayerCount = 16
	attributes := binary.LittleEndian.AppendUint64(nil, unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK)
	if _, err := p.memory.WriteAt(attributes, outputAddress); err != nil {
		return err
	}
	ruleset, err := p.threads[0].Syscall(p.syscallAddress, unix.SYS_LANDLOCK_CREATE_RULESET, outputAddress, uint64(len(attributes)))
	for layer := 0; layer < maxLayerCount && err == nil; layer++ {
		_, err = p.threads[0].Syscall(p.syscallAddress, unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset)
	}
	if errors.Is(err, unix.E2BIG) {
		return newUnsupportedError("a Landlock ruleset")
	}
	return nil // after any other error, the app cannot have used Landlock either
}
