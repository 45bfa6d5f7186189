package observe

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// clockTick is the unit of start times in /proc.
const clockTick = 10 * time.Millisecond

// ListProcesses returns the test app's processes. A marker that is not empty
// selects those that have it as an entry of their environment.
func ListProcesses(marker string) ([]Process, error) {
	candidates, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime); err != nil {
		return nil, err
	}
	bootTime := time.Now().UnixNano() - uptime.Nano()
	var processes []Process
	for _, candidate := range candidates { // Each error means that the process has exited.
		if name, _ := candidate.Comm(); name != "testapp" {
			continue
		}
		environment, _ := candidate.Environ()
		stat, err := candidate.Stat()
		if err != nil || len(environment) == 0 || (marker != "" && !slices.Contains(environment, marker)) {
			continue
		}
		process := Process{PID: candidate.PID, StartTime: bootTime + int64(stat.Starttime)*int64(clockTick)}
		for _, entry := range environment {
			if version, isFound := strings.CutPrefix(entry, "VERSION="); isFound {
				process.AppVersion = version
			}
		}
		processes = append(processes, process)
	}
	return processes, nil
}

// RecordSample logs and returns the result of ListProcesses.
func (l *Log) RecordSample(machine, marker string) []Process {
	sample := Observation{Kind: Sample, Machine: machine, Time: time.Now().UnixNano()}
	var err error
	if sample.Processes, err = ListProcesses(marker); err != nil {
		l.recordError(err)
	} else {
		l.append(sample)
	}
	return sample.Processes
}

// RecordSamples calls RecordSample every interval, and once more when ctx ends.
func (l *Log) RecordSamples(ctx context.Context, machine, marker string, interval time.Duration) {
	for l.RecordSample(machine, marker); ctx.Err() == nil; l.RecordSample(machine, marker) {
		select {
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}
