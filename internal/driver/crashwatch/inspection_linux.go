package crashwatch

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/sockdiag"
)

// An app's inspections take at most one part in inspectionTimeDivisor of the host's time, averaged over inspectionPeriod.
const (
	inspectionTimeDivisor = 10
	inspectionPeriod      = 5 * time.Second
)

// appSockets lists the sockets of one process on the app's port.
type appSockets struct {
	// descriptors has the lowest descriptor of each connection, by the client's port.
	descriptors map[uint16]int
	hasListener bool
	// hasAnySocket covers every kind and port, but not the standard streams.
	hasAnySocket bool
}

// inspectionQueue holds the processes whose appSockets are to be read.
type inspectionQueue struct {
	processes map[*process]struct{} // nil unless runInspections runs
	// budgetTime is when the time that inspections have taken will have been earned.
	budgetTime time.Time
}

func (t *Tracker) queueInspectionLocked(target *process) {
	if target.pid == t.rootPID || len(t.watches) == 0 {
		return
	}
	if t.inspections.processes == nil {
		t.inspections.processes = map[*process]struct{}{}
		go t.runInspections()
	}
	t.inspections.processes[target] = struct{}{}
}

func (t *Tracker) runInspections() {
	queue := &t.inspections
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(queue.processes) > 0 && len(t.watches) > 0 {
		var target *process
		for target = range queue.processes {
			break
		}
		delete(queue.processes, target)
		wasCommand := target.isCommand
		t.mutex.Unlock()
		time.Sleep(time.Until(queue.budgetTime))
		startTime := time.Now()
		sockets, err := listAppSockets(target.pid, t.app.Port)
		hasNoSocket := err == nil && !sockets.hasAnySocket && !sockets.hasListener && len(sockets.descriptors) == 0
		isCommand := hasNoSocket && (wasCommand || t.hasListeningAncestor(target.pid))
		t.mutex.Lock()
		if err == nil {
			target.sockets, target.inspectionTime, target.isCommand = sockets, startTime, isCommand
		}
		queue.budgetTime = startTime.Add(max(queue.budgetTime.Sub(startTime), -inspectionPeriod) + min(inspectionTimeDivisor*time.Since(startTime), inspectionPeriod))
	}
	queue.processes = nil
}

// hasListeningAncestor tells a server's command from a server that has not yet opened its listener.
func (t *Tracker) hasListeningAncestor(pid int) bool {
	for {
		stat, err := procfs.ReadStat(pid)
		if err != nil {
			return false
		}
		if pid = int(stat.Numbers[parentField]); !t.isTracked(pid) {
			return false
		}
		if sockets, _ := readAppSockets(pid, t.app.Port, true); sockets.hasListener { // fails if the process has ended
			return true
		}
	}
}

// HoldsConnection reports whether the process pid has the connection from clientPort to appPort.
func HoldsConnection(pid, appPort, clientPort int) bool {
	sockets, _ := listAppSockets(pid, appPort) // fails if the process has ended
	_, isHolder := sockets.descriptors[uint16(clientPort)]
	return isHolder
}

// listAppSockets fails for a process that is exiting, since that may have closed some.
func listAppSockets(pid, appPort int) (appSockets, error) { return readAppSockets(pid, appPort, false) }

func readAppSockets(pid, appPort int, stopsAtListener bool) (appSockets, error) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return appSockets{}, err
	}
	defer unix.Close(pidfd)
	descriptors, err := procfs.ListNumbers(pid, "fd")
	if err != nil {
		return appSockets{}, err
	}
	sockets := appSockets{descriptors: map[uint16]int{}}
	for _, descriptor := range descriptors {
		target, err := os.Readlink(procfs.FormatPath(pid, "fd/"+strconv.Itoa(descriptor)))
		if strings.HasPrefix(target, "socket:") {
			err = sockets.addSocket(pidfd, descriptor, appPort)
			sockets.hasAnySocket = sockets.hasAnySocket || descriptor > unix.Stderr
		}
		if isClosed := procfs.IsGone(err) || errors.Is(err, unix.EBADF); err != nil && !isClosed {
			return appSockets{}, err
		}
		if stopsAtListener && sockets.hasListener {
			break
		}
	}
	if isThreadExiting(pid) {
		return appSockets{}, unix.ESRCH
	}
	return sockets, nil
}

func (s *appSockets) addSocket(pidfd, descriptor, appPort int) error {
	socket, err := unix.PidfdGetfd(pidfd, descriptor, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if int(sockdiag.ReadLocalAddress(socket).Port()) != appPort {
		return nil
	}
	if peer := sockdiag.ReadPeerAddress(socket); !peer.IsValid() {
		s.hasListener = true
	} else if _, isKnown := s.descriptors[peer.Port()]; !isKnown {
		s.descriptors[peer.Port()] = descriptor
	}
	return nil
}

// writer describes a process that is about to exit.
type writer struct {
	// ports are the clients' ports of the connections to which it may have been writing.
	ports           map[uint16]bool
	hasOtherThreads bool
}

// inspectWriter omits a connection that a command has merely inherited, as through system(3): the
// parent still holds it and runs another program, and it is none of the command's standard streams.
func inspectWriter(threadID, appPort int) (writer, error) {
	status, err := procfs.ReadFields(threadID, "status")
	if err != nil {
		return writer{}, err
	}
	pid, parentPID := status.GetInt("Tgid"), status.GetInt("PPid")
	sockets, err := listAppSockets(pid, appPort)
	if err != nil {
		return writer{}, err
	}
	var inherited appSockets
	if len(sockets.descriptors) > 0 && !procfs.HaveSameExecutable(pid, parentPID) {
		inherited, _ = listAppSockets(parentPID, appPort) // fails if the parent has ended
	}
	result := writer{ports: map[uint16]bool{}, hasOtherThreads: status.GetInt("Threads") > 1}
	for port, descriptor := range sockets.descriptors {
		_, isInherited := inherited.descriptors[port]
		result.ports[port] = !isInherited || descriptor <= unix.Stderr
	}
	return result, nil
}
