//go:build linux

package sandbox

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// HasHeartbeatFile reports whether a process of the app has an empty, unlinked file open that its owner
// may neither read nor write. gunicorn 20 updates the change time by setting the mode to 0 or 1.
// It misses a heartbeat that sets another mode, or is in a file that has a name.
func (s *Sandbox) HasHeartbeatFile() bool {
	initPID, err := s.ReadInitPID()
	if err != nil {
		return false
	}
	for pids, _ := procfs.ListChildren(initPID); len(pids) > 0; {
		numbers, _ := procfs.ListNumbers(pids[0], "fd")
		for _, number := range numbers {
			if !strings.HasSuffix(readDescriptorLink(pids[0], number), " (deleted)") { // A restore recreates the file as a memfd.
				continue
			}
			var status unix.Stat_t
			err := unix.Stat(procfs.FormatPath(pids[0], "fd/"+strconv.Itoa(number)), &status)
			if err == nil && status.Mode&unix.S_IFMT == unix.S_IFREG && status.Size == 0 && status.Mode&0o600 == 0 {
				return true
			}
		}
		children, _ := procfs.ListChildren(pids[0])
		pids = append(pids[1:], children...)
	}
	return false
}
