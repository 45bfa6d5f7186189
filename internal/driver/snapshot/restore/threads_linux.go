package restore

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// threadSample is one observation of a thread.
type threadSample struct {
	name   string
	isBusy bool
	// switchCount changes whenever the thread blocks again.
	switchCount string
}

// findValue reads one line of a status file. procfs.ParseFields is too slow for the wake path.
func findValue(status, key string) string {
	_, rest, _ := strings.Cut(status, "\n"+key+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// listDirectory returns no names for a process that has exited.
func listDirectory(parent int, path string) []string {
	descriptor, err := unix.Openat(parent, path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	directory := os.NewFile(uintptr(descriptor), path)
	defer directory.Close()
	names, _ := directory.Readdirnames(-1)
	return names
}

type threadDirectory struct {
	parent int
	path   string
}

// readFile returns "" for a thread that has exited.
func (d threadDirectory) readFile(name string) string {
	descriptor, err := unix.Openat(d.parent, d.path+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	var content [4096]byte
	size, _ := unix.Read(descriptor, content[:])
	return string(content[:max(size, 0)])
}

// readSample reports a thread as busy if it runs, or waits for a CPU, a page, a tracer or a JVM's safepoint.
func (d threadDirectory) readSample() threadSample {
	waitChannel := d.readFile("wchan") // first, so that switchCount includes the sleep that it shows
	status := d.readFile("status")
	name, _, _ := strings.Cut(strings.TrimPrefix(status, "Name:\t"), "\n")
	sample := threadSample{name: name, switchCount: findValue(status, "voluntary_ctxt_switches")}
	switch state, _, _ := strings.Cut(findValue(status, "State"), " "); {
	case isBusyState(state):
		sample.isBusy = true
	case state == "S":
		// The thread may have been preempted before it slept, and so before it found its
		// timeout expired. wchan is also 0 if it is unreadable, and then that of init is too.
		isOnRunQueue := waitChannel == "0" && threadDirectory{d.parent, "1"}.readFile("wchan") != "0"
		sample.isBusy = isOnRunQueue || isStartingSafepoint(name, waitChannel)
	}
	return sample
}

// readStat returns zeros for a thread that has exited.
func (d threadDirectory) readStat() *procfs.Stat {
	stat, err := procfs.ParseStat(d.readFile("stat"))
	if err != nil {
		return &procfs.Stat{}
	}
	return stat
}

func isBusyState(state string) bool { return state == "R" || state == "D" || state == "t" }

// isStartingSafepoint recognizes HotSpot's VM thread while it polls for the other threads to stop.
// It sleeps for 1 ms between polls, so all threads can be asleep although a timer task is unfinished.
func isStartingSafepoint(threadName, waitChannel string) bool {
	return threadName == "VM Thread" && strings.Contains(waitChannel, "nanosleep")
}
