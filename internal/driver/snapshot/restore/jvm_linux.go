package restore

import (
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// blockingCompilationOption matches the options with which a JVM's threads wait for their compilations.
var blockingCompilationOption = regexp.MustCompile(`-Xbatch|-Xcomp|BackgroundCompilation`)

// isStartingSafepoint recognizes HotSpot's VM thread while it polls for the other threads to stop.
// It sleeps for 1 ms between polls, so all threads can be asleep although a timer task is unfinished.
func isStartingSafepoint(threadName, waitChannel string) bool {
	return threadName == "VM Thread" && strings.Contains(waitChannel, "nanosleep")
}

func isCompilerThread(threadName string) bool {
	return threadName == "C1 CompilerThre" || threadName == "C2 CompilerThre"
}

// mayWaitForCompiler reports whether one of the sleeping threads of a JVM could be waiting for a compiler thread.
func mayWaitForCompiler(process threadDirectory, sleeping map[threadDirectory]threadSample) bool {
	// This thread exists from JDK 16. Before JDK 13, a wait for a lock looks like a wait for work.
	const recentJVMThreadName = "Monitor Deflati"
	isRecentJVM := false
	for thread, sample := range sleeping {
		if mayWaitForLock(thread.readFile("syscall")) {
			return true
		}
		isRecentJVM = isRecentJVM || sample.name == recentJVMThreadName
	}
	return !isRecentJVM || blockingCompilationOption.MatchString(process.readFile("cmdline")+process.readFile("environ"))
}

// mayWaitForLock takes the content of a thread's syscall file. glibc waits for a mutex with FUTEX_WAIT_PRIVATE
// and a value other than 0, which it never does for a condition variable.
func mayWaitForLock(systemCall string) bool {
	const numberField, operationField, valueField, futexWaitPrivate = 0, 2, 3, "0x80"
	fields := strings.Fields(systemCall)
	return len(fields) <= valueField ||
		fields[numberField] == strconv.Itoa(unix.SYS_FUTEX) && fields[operationField] == futexWaitPrivate && fields[valueField] != "0x0"
}
