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

	// IsBusy reports whether a thread of the app runs, or waits for a CPU or a disk.
	IsBusy() bool

	// IsAwaitingReply reports whether a server has yet to answer the app.
	IsAwaitingReply() bool

	// DetectServerModel returns ServerUnknown if the instance has exited.
	DetectServerModel() ServerModel

	// HasEventLoop reports whether the app is known to watch its connections while their handlers run,
	// and to accept new ones beside idle ones. It does not block.
	HasEventLoop() bool

	// CountUnreadBytes returns the bytes that wait in the app's socket of the connection from client. It does not block.
	CountUnreadBytes(client netip.AddrPort) (int, error)

	// HasClosedConnection reports whether no process of the app can write to the accepted connection from
	// client any more, even if its FIN waits behind unsent data. It returns false if that is unknown, and does not block.
	HasClosedConnection(client netip.AddrPort) bool

	// WatchForCrash must precede a request on the connection from client. It does not block.
	WatchForCrash(client netip.AddrPort) CrashWatch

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

// ServerModel is how a server runs its requests, which decides when its idle connections are safe to reuse.
type ServerModel uint8

// The server models.
const (
	ServerUnknown ServerModel = iota
	// ServerEventLoop is any single process in which a handler might keep other connections from being read.
	ServerEventLoop
	// ServerPreemptive is a single process that reads each connection whatever its handlers do.
	ServerPreemptive
	// ServerWorkerPool has worker processes, which their parent may replace at any time.
	ServerWorkerPool
)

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
