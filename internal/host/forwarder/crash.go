package forwarder

import (
	"syscall"
	"time"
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

// watchWorker obtains a handle on the process that serves the exchange, which keeps
// its exit status readable after it is reaped. It then calls onWatched on the loop.
// A goroutine owns the handle until the release closes crashQueries.
func (e *exchange) watchWorker(waitsForFork bool, onWatched func()) {
	instance, port, queries := e.endpoint.instance, readLocalPort(e.connection.conn.FD()), make(chan func(bool), 1)
	e.crashQueries = queries
	go func() {
		worker := instance.FindWorker(port, waitsForFork)
		if worker != nil {
			defer worker.Close()
		}
		e.postToLoop(onWatched)
		for report := range queries {
			report(worker != nil && worker.HasCrashed() || instance.IsCrashing())
		}
	}()
}

// checkForCrash calls onResult on the loop. An exchange calls it at most once.
func (e *exchange) checkForCrash(onResult func(hasCrashed bool)) {
	report := func(hasCrashed bool) { e.postToLoop(func() { onResult(hasCrashed) }) }
	if instance := e.endpoint.instance; e.crashQueries == nil {
		go func() { report(instance.IsCrashing()) }()
	} else {
		e.crashQueries <- report
	}
}

// readLocalPort returns zero unless fd is a TCP socket.
func readLocalPort(fd int) int {
	address, _ := syscall.Getsockname(fd)
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		return address.Port
	case *syscall.SockaddrInet6:
		return address.Port
	}
	return 0
}
