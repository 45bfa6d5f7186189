package guard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// redirectInitSignal answers kill(1, signal) as if the app's root process were process 1.
// Init cannot forward such a signal, since it has neither that process's user nor CAP_KILL.
func (c *blockedCall) redirectInitSignal() {
	var result response
	if err := retryWhileExhausted(c.signalRootProcess); err != nil {
		errno, _ := errors.AsType[unix.Errno](err)
		result.errno = -int32(cmp.Or(errno, unix.ESRCH))
	}
	_ = c.sendResponse(result) // fails if the thread was killed
}

func (c *blockedCall) signalRootProcess() error {
	// The app cannot change its root directory or its mounts, so this is the procfs of its sandbox.
	directory := fmt.Sprint("root/proc/", image.RootPID)
	target, err := unix.Open(procfs.FormatPath(int(c.threadID), directory), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(target)
	callerStatus, callerErr := procfs.ReadFields(int(c.threadID), "status")
	targetStatus, targetErr := procfs.ReadFields(int(c.threadID), directory+"/status")
	switch signal := unix.Signal(int32(c.arguments[1])); {
	case callerErr != nil || targetErr != nil:
		return errors.Join(callerErr, targetErr)
	case !c.isBlocked():
		return unix.ESRCH // the thread was killed, and its ID may have been reused
	case !maySignal(callerStatus, targetStatus):
		return unix.EPERM
	case signal == unix.SIGKILL || signal == unix.SIGSTOP:
		return nil // Process 1 does not receive these from its own namespace.
	default:
		return unix.PidfdSendSignal(target, signal, nil, 0)
	}
}

// maySignal applies the permission rule of kill(2) to two status files.
func maySignal(caller, target *procfs.Fields) bool {
	const realID, effectiveID, savedID = 0, 1, 2
	callerIDs, targetIDs := readUserIDs(caller), readUserIDs(target)
	return caller.GetNumber("CapEff", 16)&(1<<unix.CAP_KILL) != 0 ||
		slices.ContainsFunc([]string{callerIDs[realID], callerIDs[effectiveID]}, func(id string) bool {
			return id == targetIDs[realID] || id == targetIDs[savedID]
		})
}

func readUserIDs(status *procfs.Fields) []string {
	return strings.Fields(strings.Join(status.GetAll("Uid"), " "))
}
