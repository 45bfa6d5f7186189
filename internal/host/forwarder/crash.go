package forwarder

import (
	"time"

	"golang.org/x/sys/unix"
)

// crashExitTimeout ends the wait for an instance of which only a worker has crashed.
const crashExitTimeout = 500 * time.Millisecond

// waitForCrashedInstance returns once a crashing instance has exited. A dying app may
// close a connection before its listener, which would accept and lose the client's next request.
func waitForCrashedInstance(instance Instance) {
	if !isSignaled(instance.Exited()) && instance.IsCrashing() {
		select {
		case <-instance.Exited():
		case <-time.After(crashExitTimeout):
		}
	}
}

// checkForCrash follows the app's FIN, and calls onResult on the loop. An exchange calls it at most once.
func (e *exchange) checkForCrash(onResult func(hasCrashed bool)) {
	var receivedBytes int64
	if info, err := unix.GetsockoptTCPInfo(e.connection.conn.FD(), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		receivedBytes = int64(info.Bytes_received) - 1 // The FIN counts as one.
	}
	watch := e.crashWatch
	go func() {
		hasCrashed := watch.HasCrashed(receivedBytes)
		e.postToLoop(func() { onResult(hasCrashed) })
	}()
}

func (e *exchange) closeCrashWatch() {
	if e.crashWatch != nil {
		e.crashWatch.Close()
		e.crashWatch = nil
	}
}
