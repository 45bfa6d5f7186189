package fakedriver

import (
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

// Connect returns a socket without a peer.
func (*Instance) Connect() (int, error) {
	return syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
}

// CountConnections reports one listener.
func (i *Instance) CountConnections() (driver.ConnectionCounts, error) {
	return driver.ConnectionCounts{ListenerCount: 1, QueuedCount: i.QueuedCount}, nil
}

// IsAwaitingReply implements driver.Inspector.
func (*Instance) IsAwaitingReply() bool { return false }

// EndWake implements driver.Inspector.
func (*Instance) EndWake() {}

// ReadDiskTime implements driver.Inspector.
func (*Instance) ReadDiskTime() time.Duration { return 0 }

// CrashWatch is a driver.CrashWatch with a fixed verdict.
type CrashWatch bool

// BeginBody implements driver.CrashWatch.
func (CrashWatch) BeginBody() {}

// HasCrashed implements driver.CrashWatch.
func (w CrashWatch) HasCrashed(int64) bool { return bool(w) }

// Close implements driver.CrashWatch.
func (CrashWatch) Close() {}
