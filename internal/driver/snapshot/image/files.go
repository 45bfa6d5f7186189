package image

import (
	"encoding/binary"
	"net/netip"
)

// InodeKind tells how a restore obtains an Inode.
type InodeKind uint8

// The kinds of inode. A restore creates all but the first two and the last two.
const (
	InodeExisting InodeKind = iota // provided by the sandbox
	InodeHost                      // a system file, whose Size and ModTime must be unchanged
	InodeRegular
	InodeDirectory
	InodeSymlink
	InodeHardLink
	InodeFIFO
	InodeSocket
	InodeUnlinked    // a deleted file, a memfd or shared anonymous memory
	InodeScratchRoot // a scratch directory itself, which gets only its attributes
	InodeBoundSocket // a socket outside the scratch directories, which gets its attributes again after bind
)

// Inode is a file system object that the app has open, has mapped, or created in
// a scratch directory.
type Inode struct {
	Kind       InodeKind
	Path       string
	Target     string // of a link, or the directory of a file from O_TMPFILE
	Mode       uint32
	Owner      Owner
	Size       uint64
	ModTime    int64 // nanoseconds since the Unix epoch
	AccessTime int64
	Seals      int
	Segments   []Segment // the content; the rest is zero
	// MappingLock is the operation of a flock that only a mapping keeps, or 0.
	MappingLock int
	// IsExecutable marks an InodeUnlinked that is the executable of a process.
	IsExecutable bool
}

// Descriptor is one entry of a process's descriptor table.
type Descriptor struct {
	Number      int
	File        int // index into Files
	CloseOnExec bool
	Locks       []Lock
}

// LockKind is the interface through which a Lock was taken.
type LockKind uint8

// The kinds of lock.
const (
	LockFlock LockKind = iota
	LockPOSIX
	LockOpenFile
)

// Lock is an advisory file lock. A Length of 0 extends to the end of the file.
type Lock struct {
	Kind          LockKind
	Exclusive     bool
	Start, Length int64
}

// FileKind is the type of a File.
type FileKind uint8

// The kinds of file, with the fields that each one uses.
const (
	FileInherited          FileKind = iota // Number: a descriptor of the namespace's init
	FileInode                              // Inode, Position; Capacity and Queue for a FIFO
	FileProc                               // Inode, Position: exists only once the process does
	FilePipe                               // Peer: the first File of the same pipe; Capacity, Queue
	FileEvent                              // Count, Semaphore
	FileTimer                              // Clock, Count, Setting, TimerFlags
	FileSignal                             // SignalMask
	FileEpoll                              // Watches
	FileInotify                            // has no watches
	FileProcess                            // Number: the pid of a pidfd, or 0 if it has been reaped
	FileSocket                             // Socket: unconnected, listening or datagram
	FileSocketPair                         // Socket, Queue; Peer, or NoIndex if it is closed
	FileConnection                         // Socket: a TCP connection, restored as reset. ReadShutdown means that no error is pending
	FileKeptConnection                     // Socket: a TCP connection, restored by connecting between the same addresses
	FileLoopbackConnection                 // Socket, Queue; Peer, or NoIndex if it is closed: a TCP connection inside the sandbox
)

// File is an open file description, which descriptors may share.
type File struct {
	Kind  FileKind
	Flags int // access mode and status flags
	// SignalOwner is the pid that receives SIGIO, or 0 without O_ASYNC.
	SignalOwner int
	// AwaitsWriter is set for the read end of a FIFO that does not report POLLHUP.
	AwaitsWriter bool
	// PipeOwner and PipeMode decide who can reopen a FilePipe through /proc.
	PipeOwner Owner
	PipeMode  uint32

	Number     int
	Inode      int
	Position   int64
	Peer       int
	Capacity   int
	Queue      [][]byte // unread data, one element for each message
	Count      uint64
	Semaphore  bool
	Clock      int
	TimerFlags int
	Setting    TimerSetting
	SignalMask uint64
	Watches    []Watch
	Socket     Socket
}

// Watch is one entry of an epoll interest list.
type Watch struct {
	Number int // the descriptor through which File was added
	File   int
	Events uint32
	Data   uint64
}

// BelongsToTask reports whether a restore can open f only after it has created the app's processes
// and threads. Each process that has a descriptor of f then opens it.
func (f *File) BelongsToTask() bool { return f.Kind == FileProc || f.Kind == FileProcess }

// Socket is the configuration of a socket.
type Socket struct {
	Family, Type                int
	Options                     []SocketOption
	Address, PeerAddress        []byte // struct sockaddr; empty if unbound or unconnected
	Directory                   string // against which an AF_UNIX path is resolved
	Listening                   bool
	Backlog                     int // of a TCP listener
	ReadShutdown, WriteShutdown bool
}

// SocketOption holds the arguments of one setsockopt call.
type SocketOption struct {
	Level, Name int
	Value       []byte
}

// ParseInternetAddress decodes a struct sockaddr_in or sockaddr_in6. It returns
// the zero value for input of any other size.
func ParseInternetAddress(address []byte) netip.AddrPort {
	switch len(address) {
	case 16:
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(address[4:])), binary.BigEndian.Uint16(address[2:]))
	case 28:
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte(address[8:])).Unmap(), binary.BigEndian.Uint16(address[2:]))
	}
	return netip.AddrPort{}
}

// DialAddress returns the address at which a client in the same network
// namespace reaches the internet socket s. It prefers 127.0.0.1.
func (s *Socket) DialAddress() netip.AddrPort {
	const levelIPv6, optionV6Only = 41, 26
	bound := ParseInternetAddress(s.Address)
	if !bound.Addr().IsUnspecified() {
		return bound
	}
	for _, option := range s.Options {
		if option.Level == levelIPv6 && option.Name == optionV6Only {
			return netip.AddrPortFrom(netip.IPv6Loopback(), bound.Port())
		}
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), bound.Port())
}
