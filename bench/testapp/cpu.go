package main

import (
	"os"
	"time"
)

var cpuTimePerRequest, _ = time.ParseDuration(os.Getenv("CPU_TIME"))

// consumeCPUTime spins for duration of CPU time, so that a cluster's capacity does not depend on
// its processors' speed. It avoids the CPU clocks, which a sandbox reads through the host process.
func consumeCPUTime(duration time.Duration) {
	const minPreemptionTime = 20 * time.Microsecond
	for previous := time.Now(); duration > 0; {
		now := time.Now()
		if step := now.Sub(previous); step < minPreemptionTime {
			duration -= step
		}
		previous = now
	}
}
