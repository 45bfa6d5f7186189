//go:build linux

// Package cgroup limits the memory, CPU and tasks of sandboxes with cgroups v1
// or v2, and reads how much memory the machine has left.
package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

var controllers = []string{"memory", "cpu", "pids"}

// location is the directory of one cgroup for each controller. Under v2 all are equal.
type location struct {
	isUnified         bool
	memory, cpu, pids string
	// accounting is in the v2 hierarchy, which counts CPU time even while v1 has the controllers. It may be empty.
	accounting string
}

func (l location) joinPath(name string) location {
	for _, directory := range []*string{&l.memory, &l.cpu, &l.pids, &l.accounting} {
		if *directory != "" {
			*directory = filepath.Join(*directory, name)
		}
	}
	return l
}

func (l location) listDirectories() []string {
	directories := []string{l.memory, l.cpu, l.pids, cmp.Or(l.accounting, l.cpu)}
	slices.Sort(directories)
	return slices.Compact(directories)
}

// findOwnLocation returns the cgroup of the calling process.
func findOwnLocation() (location, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return location{}, err
	}
	mountInfo, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return location{}, err
	}
	return parseLocation(string(memberships), string(mountInfo))
}

func parseLocation(memberships, mountInfo string) (location, error) {
	paths := map[string]string{} // by controller; the v2 hierarchy has the empty name
	for line := range strings.Lines(memberships) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); len(fields) == 3 {
			for controller := range strings.SplitSeq(fields[1], ",") {
				paths[controller] = fields[2]
			}
		}
	}
	directories := map[string]string{}
	for line := range strings.Lines(mountInfo) {
		mountPart, filesystemPart, _ := strings.Cut(line, " - ")
		mount, filesystem := strings.Fields(mountPart), strings.Fields(filesystemPart)
		if len(mount) < 5 || len(filesystem) < 3 {
			continue
		}
		var mounted []string
		switch filesystem[0] {
		case "cgroup":
			mounted = strings.Split(filesystem[2], ",")
		case "cgroup2":
			mounted = []string{""}
		}
		for _, controller := range mounted {
			if relative, err := filepath.Rel(mount[3], paths[controller]); err == nil && filepath.IsLocal(relative) {
				directories[controller] = filepath.Join(mount[4], relative)
			}
		}
	}
	if unified := directories[""]; unified != "" && directories["memory"] == "" {
		return location{true, unified, unified, unified, unified}, nil
	}
	for _, controller := range controllers {
		if directories[controller] == "" {
			return location{}, fmt.Errorf("cgroup controller %q is not mounted", controller)
		}
	}
	return location{false, directories["memory"], directories["cpu"], directories["pids"], directories[""]}, nil
}

// writeControl writes one control file. It avoids package os, which would
// register the descriptor with the runtime's poller.
func writeControl(directory, name string, value any) error {
	path := filepath.Join(directory, name)
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		// A v1 memory limit returns EINTR for any pending signal, despite SA_RESTART.
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Write(fd, fmt.Append(nil, value))
		}
		unix.Close(fd)
	}
	if err != nil {
		return fmt.Errorf("write %v to %s: %w", value, path, err)
	}
	return nil
}

// readCounters parses a file of "name value" lines. A file that cannot be read
// has no counters.
func readCounters(path string) map[string]int64 {
	contents, _ := os.ReadFile(path)
	counters := map[string]int64{}
	for line := range strings.Lines(string(contents)) {
		if fields := strings.Fields(line); len(fields) >= 2 {
			counters[fields[0]], _ = strconv.ParseInt(fields[1], 10, 64)
		}
	}
	return counters
}

func readInteger(directory, name string) (int64, error) {
	contents, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(contents)), 10, 64)
}
