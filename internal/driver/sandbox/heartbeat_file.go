//go:build linux

package sandbox

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// ListHeartbeatProcesses returns the IDs, inside the sandbox, of the processes that have an empty, unlinked file open that its owner
// may neither read nor write. gunicorn 20 updates the change time by setting the mode to 0 or 1.
// It misses a heartbeat that sets another mode, or is in a file that has a name.
func (s *Sandbox) ListHeartbeatProcesses() (pids []int) {
	for _, file := range s.listHeartbeatFiles() {
		status, _ := procfs.ReadFields(file.hostPID, "status") // fails if the process has ended
		if namespacePIDs := strings.Fields(strings.Join(status.GetAll("NSpid"), " ")); len(namespacePIDs) > 0 {
			pid, _ := strconv.Atoi(namespacePIDs[len(namespacePIDs)-1])
			pids = append(pids, pid)
		}
	}
	return pids
}

// RenewHeartbeatFiles gives the files of ListHeartbeatProcesses a new change time, as a restore does.
func (s *Sandbox) RenewHeartbeatFiles() {
	for _, file := range s.listHeartbeatFiles() {
		path := procfs.FormatPath(file.hostPID, "fd/"+strconv.Itoa(file.descriptor))
		// The app may have replaced its descriptor, so check the file that this one refers to.
		if descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
			if isHeartbeatFile(os.Getpid(), descriptor) {
				_ = unix.Fchownat(descriptor, "", -1, -1, unix.AT_EMPTY_PATH) // needs no permission
			}
			unix.Close(descriptor)
		}
	}
}

type heartbeatFile struct{ hostPID, descriptor int }

func (s *Sandbox) listHeartbeatFiles() (files []heartbeatFile) {
	initPID, err := s.ReadInitPID()
	if err != nil {
		return nil
	}
	for pids, _ := procfs.ListChildren(initPID); len(pids) > 0; {
		numbers, _ := procfs.ListNumbers(pids[0], "fd")
		for _, number := range numbers {
			if isHeartbeatFile(pids[0], number) {
				files = append(files, heartbeatFile{pids[0], number})
			}
		}
		children, _ := procfs.ListChildren(pids[0])
		pids = append(pids[1:], children...)
	}
	return files
}

func isHeartbeatFile(pid, descriptor int) bool {
	if !strings.HasSuffix(readDescriptorLink(pid, descriptor), " (deleted)") { // A restore recreates the file as a memfd.
		return false
	}
	var status unix.Stat_t
	err := unix.Stat(procfs.FormatPath(pid, "fd/"+strconv.Itoa(descriptor)), &status)
	return err == nil && status.Mode&unix.S_IFMT == unix.S_IFREG && status.Size == 0 && status.Mode&0o600 == 0
}
