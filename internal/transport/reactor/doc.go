// Package reactor runs non-blocking connections on epoll event loops. An idle
// connection has no goroutine and no buffer, and everything written to a
// connection in one loop iteration leaves in one system call.
//
// A Conn, Timer or Listener belongs to one Loop. Unless its documentation says
// otherwise, a method must be called on that loop: from a callback, or from a
// function passed to Loop.Post. Callbacks must not block. No method invokes a
// callback before it returns, so handlers need not be re-entrant.
package reactor
