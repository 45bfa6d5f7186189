package driver

import (
	"net/netip"
	"time"
)

// Inspector is the part of Instance that tells how the app treats its connections.
// Only its methods that do not block are fast enough for the request path.
type Inspector interface {
	// CountConnections counts the connections to the app's port.
	CountConnections() (ConnectionCounts, error)

	// EndWake may be called once, at the app's first response.
	EndWake()

	// ReadDiskTime returns the time that the instance has waited for reads of its snapshot. It does not block.
	ReadDiskTime() time.Duration

	// IsBusy reports whether a thread of the app runs, or waits for a CPU, a disk or the host.
	IsBusy() bool

	// IsAwaitingReply reports whether a server has yet to answer the app.
	IsAwaitingReply() bool

	// CountUnreadBytes returns the bytes that wait in the app's socket of the connection from client. It does not block.
	CountUnreadBytes(client netip.AddrPort) (int, error)

	// CountUnsentBytes returns the bytes that wait in the send buffer of that socket, also
	// after the app has closed it. It returns zero if that is unknown, and does not block.
	CountUnsentBytes(client netip.AddrPort) int

	// WatchReads watches the app's socket of the established connection from client. It does not block.
	WatchReads(client netip.AddrPort) (ReadWatch, error)

	// WatchForCrash must precede a request on the connection from client. It does not block.
	WatchForCrash(client netip.AddrPort) CrashWatch

	// IsForkingServer reports whether an open connection may occupy a process of its own. It does not block.
	IsForkingServer() bool

	// ForksPerConnection reports whether WaitForWorker must precede each request, because the app seems
	// to start a process for each connection, which a CrashWatch could otherwise miss. It does not block.
	ForksPerConnection() bool

	// WaitForWorker gives the app time to accept the connection from client and to fork.
	WaitForWorker(client netip.AddrPort)
}

// ConnectionCounts describes the app's side of the connections to its port.
type ConnectionCounts struct {
	ListenerCount int
	QueuedCount   int // in the listeners' accept queues
	AcceptedCount int // open in a process of the app
}

// ReadWatch tells how much of a connection the app's processes have read.
type ReadWatch interface {
	// HasReadBeyond reports whether they are known to have read more than offset bytes. It does not block.
	HasReadBeyond(offset int64) bool
	// ProveUnread waits up to timeout for the end of the app's socket. It returns true
	// only with the kernel's proof that they have read at most offset bytes, and can read no more.
	ProveUnread(offset int64, timeout time.Duration) bool
	// Close does not block.
	Close()
}

// CrashWatch tells a whole close-delimited response from one whose writer has died.
type CrashWatch interface {
	// BeginBody reports the head of a close-delimited response. It does not block.
	BeginBody()
	// HasCrashed is called at most once, when the app has closed the connection after receivedBytes in total. It blocks briefly.
	HasCrashed(receivedBytes int64) bool
	// Close may be called repeatedly, and during HasCrashed. It does not block.
	// After it, HasCrashed reports only the end of the main process.
	Close()
}
