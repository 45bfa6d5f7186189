//go:build linux

package sandbox

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// comparedStackSize covers the frames in which a shell keeps the job that it waits for.
const comparedStackSize = 1024

// maxComparedHeapSize bounds the memory that the host reads from one shell.
const maxComparedHeapSize = 4 << 20

// shellState has the memory of a shell that does not change during its wait for a foreground job. An unknown part is empty.
type shellState struct{ stack, heapDigest string }

// isForegroundJobHeld takes the children of shell in the order of their creation. A signal ends the wait builtin,
// but not the wait for a foreground job, and a shell creates no child after those of that job.
func (d *signalDelivery) isForegroundJobHeld(shellPID int, shell appProcess, childPIDs []int) bool {
	initial := d.initialShells[shellPID]
	if initial.stack == "" || initial.stack != shell.readShellStack() {
		return false
	}
	first := len(childPIDs) - 1
	for first > 0 && isPipedInto(d.hostPIDs[childPIDs[first-1]], d.hostPIDs[childPIDs[first]]) {
		first--
	}
	if d.isHeld(childPIDs[first]) && canBeForegroundCommand(d.hostPIDs[shellPID], d.hostPIDs[childPIDs[first]]) {
		return true // also if the exit of another child has changed the heap
	}
	return slices.ContainsFunc(childPIDs[first:], d.isHeld) && initial.heapDigest != "" && initial.heapDigest == shell.readHeapDigest()
}

// recordShellStates must run before the first SIGTERM.
func (d *signalDelivery) recordShellStates(wrappers processTree) {
	d.initialShells = map[int]shellState{}
	for pid, wrapper := range wrappers {
		state := shellState{stack: wrapper.readShellStack()}
		if childPIDs, _ := readChildPIDs(wrapper.getMainThreadDirectory()); state.stack != "" && len(childPIDs) > 1 {
			state.heapDigest = wrapper.readHeapDigest()
		}
		d.initialShells[pid] = state
	}
}

// readHeapDigest tells a wait for a foreground job from a loop that repeats the wait builtin: bash cannot run a trap without
// changing its heap. dash can, but its builtin does not block in wait4. The result is "" for another call, or after an error.
func (p appProcess) readHeapDigest() string {
	text, _ := os.ReadFile(p.directory + "/maps") // fails after an exit
	areas, _ := procfs.ParseAreas(string(text))
	areas = slices.DeleteFunc(areas, func(area procfs.Area) bool { return area.Path != "[heap]" })
	if len(areas) == 0 || readSystemCall(p.directory) != unix.SYS_WAIT4 {
		return ""
	}
	size := areas[len(areas)-1].End - areas[0].Start
	if size > maxComparedHeapSize {
		return ""
	}
	heap := p.readMemory(int64(areas[0].Start), int(size))
	if heap == nil {
		return ""
	}
	digest := sha256.Sum256(heap)
	return string(digest[:])
}

// readShellStack returns the top of the stack, since all waits of bash make the same
// system call. It returns "" unless p is a shell that is blocked or stopped.
func (p appProcess) readShellStack() string {
	executable, _ := os.Readlink(p.directory + "/exe") // Both calls fail after an exit.
	call, _ := readBlockedCall(p.directory)
	if !slices.Contains([]string{"bash", "dash", "sh"}, filepath.Base(executable)) || call.stackPointer == 0 {
		return ""
	}
	return string(p.readMemory(call.stackPointer, comparedStackSize))
}

// readMemory returns nil after an error.
func (p appProcess) readMemory(address int64, size int) []byte {
	memory, err := os.Open(p.directory + "/mem")
	if err != nil {
		return nil
	}
	defer memory.Close()
	data := make([]byte, size)
	if _, err := memory.ReadAt(data, address); err != nil {
		return nil
	}
	return data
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
