//go:build linux

package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/util/inplace"
)

const predecessorTimeout = 30 * time.Second

// formatIdentity returns a line that names one process over all boots of the machine.
func formatIdentity(pid int) (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	stat, err := readTaskStat(fmt.Sprintf("/proc/%d", pid))
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("v1 %d %d %s\n", pid, stat.getInteger(startTimeField), strings.TrimSpace(string(bootID))), nil
}

// recordIdentity needs no fsync: no sandbox outlives a power loss.
func (s *supervisor) recordIdentity(path string) error {
	pid, err := s.process.readPID()
	if err != nil {
		return err
	}
	identity, err := formatIdentity(pid)
	if err != nil {
		return err
	}
	return inplace.WriteFile(path, []byte(identity), 0o600)
}

// WaitForPredecessor returns once the supervisor recorded at identityPath has
// ended, which the kernel reports only after every process of its sandboxes.
func WaitForPredecessor(identityPath string) error {
	recorded, err := os.ReadFile(identityPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var pid int
	if _, err := fmt.Sscanf(string(recorded), "v1 %d", &pid); err != nil {
		return nil // no sandbox is created before the record is complete
	}
	process, err := unix.PidfdOpen(pid, 0)
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINVAL) {
		return nil // pid is unused, or is now a thread's
	} else if err != nil {
		return fmt.Errorf("pidfd_open of process %d: %w", pid, err)
	}
	defer unix.Close(process)
	if identity, _ := formatIdentity(pid); identity == string(recorded) && !pidfd(process).waitForExit(predecessorTimeout) {
		return fmt.Errorf("the sandboxes of an earlier host, under process %d, are still running after %s", pid, predecessorTimeout)
	}
	return nil
}
