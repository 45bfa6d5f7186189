//go:build linux

package cgroup

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// SetCPUWeight sets the group's share of a contended CPU to factor times the
// default. It may run concurrently with the other methods.
func (g *Group) SetCPUWeight(factor float64) error {
	g.cpuMutex.Lock()
	defer g.cpuMutex.Unlock()
	g.weightFactor = factor
	if g.isIdle {
		return nil // The kernel would refuse the weight. SetIdle writes it.
	}
	return g.writeCPUWeight(factor)
}

// SetIdle moves the group into or out of the idle scheduling class. Unlike a low weight, that makes the
// kernel treat its CPUs as free when it places other threads. It may run concurrently with the other methods.
func (g *Group) SetIdle(isIdle bool) error {
	g.cpuMutex.Lock()
	defer g.cpuMutex.Unlock()
	var err error
	switch {
	case isIdle == g.isIdle:
	case isIdle:
		err = writeControl(g.location.cpu, "cpu.idle", 1)
	default:
		err = errors.Join(writeControl(g.location.cpu, "cpu.idle", 0), g.writeCPUWeight(g.weightFactor))
	}
	if err == nil {
		g.isIdle = isIdle
	}
	return err
}

func (g *Group) writeCPUWeight(factor float64) error {
	const defaultWeight, defaultShares = 100, 1024
	if g.location.isUnified {
		return writeControl(g.location.cpu, "cpu.weight", int(factor*defaultWeight))
	}
	return writeControl(g.location.cpu, "cpu.shares", int(factor*defaultShares))
}

// ReadCPUTimes returns the group's cumulative CPU time, and the time in which a thread waited for a CPU or
// a page and none ran. waitTime is zero if the kernel has no pressure stall information, and both
// are if no v2 hierarchy is mounted. It may run concurrently with the other methods.
func (g *Group) ReadCPUTimes() (runTime, waitTime time.Duration, err error) {
	if g.location.accounting == "" {
		return 0, 0, nil
	}
	if runTime, err = readMicroseconds(g.location.accounting+"/cpu.stat", "usage_usec "); err != nil {
		return 0, 0, err
	}
	for _, name := range []string{"/cpu.pressure", "/io.pressure"} {
		stallTime, err := readMicroseconds(g.location.accounting+name, "total=") // the last line is "full"
		if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EOPNOTSUPP) {
			return 0, 0, err
		}
		waitTime += stallTime
	}
	return runTime, waitTime, nil
}

// readMicroseconds parses the rest of the line after the last occurrence of prefix.
// Like writeControl, it avoids package os.
func readMicroseconds(path, prefix string) (time.Duration, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", path, err)
	}
	defer unix.Close(fd)
	var buffer [256]byte
	size, err := unix.Read(fd, buffer[:])
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	index := bytes.LastIndex(buffer[:size], []byte(prefix))
	if index < 0 {
		return 0, fmt.Errorf("%s does not contain %q", path, prefix)
	}
	digits, _, _ := bytes.Cut(buffer[index+len(prefix):size], []byte("\n"))
	microseconds, err := strconv.ParseInt(string(digits), 10, 64)
	return time.Duration(microseconds) * time.Microsecond, err
}
