//go:build linux

package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// comparedStackSize covers the frames in which a shell keeps the job that it waits for.
const comparedStackSize = 1024

// isForegroundJobHeld takes the children of shell in the order of their creation. A signal ends the wait builtin,
// but not the wait for a foreground job, and a shell creates no child after those of that job.
func (d *signalDelivery) isForegroundJobHeld(shellPID int, shell appProcess, childPIDs []int) bool {
	if stack := d.initialStacks[shellPID]; stack == "" || stack != shell.readShellStack() {
		return false
	}
	first := len(childPIDs) - 1
	for first > 0 && isPipedInto(d.hostPIDs[childPIDs[first-1]], d.hostPIDs[childPIDs[first]]) {
		first--
	}
	return d.isHeld(childPIDs[first]) && canBeForegroundCommand(d.hostPIDs[shellPID], d.hostPIDs[childPIDs[first]])
}

// recordShellStacks must run before the first SIGTERM. It keeps the stacks that it has already read.
func (d *signalDelivery) recordShellStacks(wrappers processTree) {
	for pid, wrapper := range wrappers {
		if d.initialStacks[pid] == "" {
			d.initialStacks[pid] = wrapper.readShellStack()
		}
	}
}

// readShellStack returns the top of the stack, since all waits of bash make the same
// system call. It returns "" unless p is a shell that is blocked or stopped.
func (p appProcess) readShellStack() string {
	executable, _ := os.Readlink(p.directory + "/exe") // Both calls fail after an exit.
	call, _ := os.ReadFile(p.directory + "/syscall")
	fields := strings.Fields(string(call)) // the last two are the stack pointer and the program counter
	if !slices.Contains([]string{"bash", "dash", "sh"}, filepath.Base(executable)) || len(fields) < 3 {
		return ""
	}
	stackPointer, err := strconv.ParseInt(fields[len(fields)-2], 0, 64)
	if err != nil {
		return ""
	}
	memory, err := os.Open(p.directory + "/mem")
	if err != nil {
		return ""
	}
	defer memory.Close()
	stack := make([]byte, comparedStackSize)
	if _, err := memory.ReadAt(stack, stackPointer); err != nil {
		return ""
	}
	return string(stack)
}

// isPipedInto takes pids of the host. Redirections can move the pipe to any descriptor of the writer.
func isPipedInto(writerPID, readerPID int) bool {
	input, _ := os.Readlink(procfs.FormatPath(readerPID, "fd/0")) // Each of these calls fails after an exit.
	if !strings.HasPrefix(input, "pipe:") {
		return false
	}
	paths, _ := filepath.Glob(procfs.FormatPath(writerPID, "fd/*"))
	return slices.ContainsFunc(paths, func(path string) bool {
		if output, _ := os.Readlink(path); output != input {
			return false
		}
		link, err := os.Lstat(path) // Its mode tells the write end from an inherited read end.
		return err == nil && link.Mode()&unix.S_IWUSR != 0
	})
}

// canBeForegroundCommand takes pids of the host. It excludes most background commands, whose shell may repeat an equal wait
// in a loop: they have another standard input or process group. The first command of a background pipeline of bash has neither.
func canBeForegroundCommand(shellPID, childPID int) bool {
	const kcmpFile = 0
	shellGroup, _ := unix.Getpgid(shellPID) // Each of these calls fails after an exit.
	childGroup, _ := unix.Getpgid(childPID)
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(shellPID), uintptr(childPID), kcmpFile, uintptr(unix.Stdin), uintptr(unix.Stdin), 0)
	return shellGroup == childGroup && errno == 0 && order == 0
}
