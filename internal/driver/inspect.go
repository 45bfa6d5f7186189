package driver

import "time"

// Inspector is the part of Instance that tells how the app treats its connections.
// Except for ForksPerConnection, its methods are too slow for the request path.
type Inspector interface {
	// CountConnections counts the connections to the app's port.
	CountConnections() (ConnectionCounts, error)

	// EndWake may be called once, at the app's first response.
	EndWake()

	// RecordUnavailableStart reports that the app's first response had the status 503. Later
	// instances of its snapshot then get more time to load before their first request.
	RecordUnavailableStart()

	// ReadDiskTime returns the time that the instance has waited for reads of its snapshot. It does not block.
	ReadDiskTime() time.Duration

	// IsBusy reports whether a thread of the app runs, or waits for a CPU or a disk.
	IsBusy() bool

	// DetectServerModel returns ServerUnknown if the instance has exited.
	DetectServerModel() ServerModel

	// ForksPerConnection reports whether the app seems to start a process for each
	// connection, and to reap it before IsCrashing could see its status. It does not block.
	ForksPerConnection() bool

	// FindWorker returns the process that holds the connection from clientPort, or nil.
	// If waitsForFork, it first gives the app time to accept the connection and fork.
	FindWorker(clientPort int, waitsForFork bool) Worker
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

// Worker is a handle on one process of an app.
type Worker interface {
	// HasCrashed reports whether the process is ending, or has ended, with a signal or a non-zero status.
	HasCrashed() bool
	Close()
}
