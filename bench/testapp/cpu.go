package main

import (
	"crypto/sha256"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

var cpuTimePerRequest, _ = time.ParseDuration(os.Getenv("CPU_TIME"))

// consumeCPUTime computes for duration of CPU time, so that a cluster's capacity does not depend on its processors' speed.
func consumeCPUTime(duration time.Duration) {
	if duration == 0 {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var block [16 << 10]byte
	for end := readThreadCPUTime() + duration; readThreadCPUTime() < end; {
		block[0] = sha256.Sum256(block[:])[0]
	}
}

func readThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // the clock and the address are valid
	return time.Duration(now.Nano())
}
