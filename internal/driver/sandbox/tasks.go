//go:build linux

package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// TaskStatus describes one process or thread of a sandbox.
type TaskStatus struct {
	IsRunnable bool // running, or waiting for a CPU or a disk
	IsExiting  bool // set before the task closes its descriptors
	WaitStatus int  // valid if IsExiting
}

// ListProcesses returns the sandbox's processes by their pids inside it. It is
// empty once the sandbox's init is exiting.
func (s *Sandbox) ListProcesses() map[int]TaskStatus { return s.listTasks("[0-9]*") }

// ListThreads is ListProcesses for threads.
func (s *Sandbox) ListThreads() map[int]TaskStatus { return s.listTasks("[0-9]*/task/*") }

// HasRunnableThread reports whether a thread runs, or waits for a CPU, a disk or the pager.
func (s *Sandbox) HasRunnableThread() bool {
	for _, thread := range s.ListThreads() {
		if thread.IsRunnable {
			return true
		}
	}
	return false
}

// HasWorkingThread is HasRunnableThread, and also counts threads that only appear to sleep: those that
// wait for the guard, and those that are still on a run queue.
func (s *Sandbox) HasWorkingThread() bool {
	directories := s.listTaskDirectories("[0-9]*/task/*")
	for _, directory := range directories {
		waitChannel := readWaitChannel(directory)
		stat, err := readTaskStat(directory)
		if err != nil {
			continue // the thread has been reaped
		}
		// wchan is also 0 if it is unreadable, and then that of init, the first directory, is too.
		isOnRunQueue := stat[0] == "S" && waitChannel == "0" && readWaitChannel(directories[0]) != "0"
		if stat.isRunnable() || isOnRunQueue {
			return true
		}
	}
	return s.IsGuardBusy()
}

func readWaitChannel(procDirectory string) string {
	function, _ := os.ReadFile(procDirectory + "/wchan") // fails if the thread has been reaped
	return string(function)
}

// ReadCPUTime returns the CPU time of the sandbox's current processes.
func (s *Sandbox) ReadCPUTime() (total time.Duration) {
	const clockTick = 10 * time.Millisecond // USER_HZ
	for _, directory := range s.listTaskDirectories("[0-9]*") {
		if stat, err := readTaskStat(directory); err == nil {
			total += time.Duration(stat.getInteger(userTimeField)+stat.getInteger(systemTimeField)) * clockTick
		}
	}
	return total
}

// ListExecutableNames returns the base names of the executables that the sandbox's processes run.
func (s *Sandbox) ListExecutableNames() (names []string) {
	for _, directory := range s.listTaskDirectories("[0-9]*") {
		if path, err := os.Readlink(directory + "/exe"); err == nil {
			names = append(names, filepath.Base(path))
		}
	}
	return names
}

func (s *Sandbox) listTaskDirectories(pattern string) []string {
	initPID, err := s.ReadInitPID()
	if err != nil {
		return nil
	}
	directories, _ := filepath.Glob(fmt.Sprintf("/proc/%d/root/proc/%s", initPID, pattern)) // the pattern is well formed
	return directories
}

func (s *Sandbox) listTasks(pattern string) map[int]TaskStatus {
	tasks := map[int]TaskStatus{}
	for _, directory := range s.listTaskDirectories(pattern) {
		stat, err := readTaskStat(directory)
		if err != nil {
			continue // the task has been reaped
		}
		const exitingFlag = 0x4 // PF_EXITING
		id, _ := strconv.Atoi(filepath.Base(directory))
		tasks[id] = TaskStatus{
			IsRunnable: stat.isRunnable(),
			IsExiting:  stat.getInteger(flagsField)&exitingFlag != 0,
			WaitStatus: stat.getInteger(exitCodeField),
		}
	}
	return tasks
}

// Field numbers of proc_pid_stat(5).
const (
	stateField      = 3
	parentPIDField  = 4
	flagsField      = 9
	userTimeField   = 14
	systemTimeField = 15
	startTimeField  = 22
	exitCodeField   = 52
)

// taskStat holds the fields of a stat file from stateField on.
type taskStat []string

func readTaskStat(procDirectory string) (taskStat, error) {
	contents, err := os.ReadFile(procDirectory + "/stat")
	if err != nil {
		return nil, err
	}
	// The app chooses the name in field 2, so parsing starts after the last parenthesis.
	fields := strings.Fields(string(contents[bytes.LastIndexByte(contents, ')')+1:]))
	if len(fields) <= exitCodeField-stateField {
		return nil, fmt.Errorf("%s/stat has only %d fields after the name", procDirectory, len(fields))
	}
	return fields, nil
}

func (s taskStat) isRunnable() bool { return s[0] == "R" || s[0] == "D" }

func (s taskStat) getInteger(field int) int {
	value, _ := strconv.Atoi(s[field-stateField]) // the kernel wrote an integer
	return value
}
