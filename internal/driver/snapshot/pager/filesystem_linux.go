package pager

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/lab"
)

const (
	// nodeSize is the size of every file, so that one can be opened before the image's index is read.
	nodeSize = 1 << 40
	// attributeTimeout, in seconds, keeps the kernel from asking for attributes again.
	attributeTimeout = math.MaxInt32
)

// filesystem is a read-only FUSE file system with one file for each session. Node
// IDs are never reused, so no page of one image can appear in another.
type filesystem struct {
	fuse.RawFileSystem
	server       *fuse.Server
	sentinel     *sentinel
	device, root int
	lastNodeID   atomic.Uint64
	sessions     sync.Map // node ID -> *session
	firstLookup  sync.Once
}

func startFilesystem(config Config, logger *slog.Logger) (f *filesystem, err error) {
	f = &filesystem{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	f.lastNodeID.Store(fuse.FUSE_ROOT_ID)
	if f.sentinel, f.device, f.root, err = mountFilesystem(config.IsPrivileged, config.WatchedPID); err != nil {
		return nil, err
	}
	f.server, err = fuse.NewServer(f, fmt.Sprintf("/dev/fd/%d", f.device), &fuse.MountOptions{
		// With one page of readahead a fault requests exactly its page, and waits for it killably.
		MaxReadAhead:             pagefile.PageSize,
		MaxBackground:            4096,
		ExplicitDataCacheControl: true,
		DisableSplice:            true,
		Logger:                   slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	})
	served := make(chan struct{})
	if err == nil {
		go func() {
			defer close(served)
			f.server.Serve()
		}()
		// The replies to this open and close make the kernel omit both requests from now on.
		var descriptor int
		if descriptor, err = f.openNode(f.lastNodeID.Add(1)); err == nil {
			err = unix.Close(descriptor)
		}
	}
	if err != nil {
		f.close()
		return nil, fmt.Errorf("start the FUSE server: %w", err)
	}
	if config.OnFailure != nil {
		go func() {
			<-served
			config.OnFailure()
		}()
	}
	return f, nil
}

func (f *filesystem) close() {
	f.sentinel.abortConnection()
	unix.Close(f.root)
}

func formatNodeName(nodeID uint64) string { return strconv.FormatUint(nodeID, 10) }

func (f *filesystem) openNode(nodeID uint64) (int, error) {
	for {
		if descriptor, err := unix.Openat(f.root, formatNodeName(nodeID), unix.O_RDONLY|unix.O_CLOEXEC, 0); !errors.Is(err, unix.EINTR) {
			return descriptor, err
		}
	}
}

// storePages inserts content into the page cache. It blocks, unkillably, on a page for
// which a read request is pending, so it is used only before the app runs.
func (f *filesystem) storePages(nodeID uint64, offset int64, content []byte) error {
	if lab.Raw.Load() {
		var header [40]byte
		binary.NativeEndian.PutUint32(header[:], uint32(40+len(content)))
		binary.NativeEndian.PutUint32(header[4:], 4)
		binary.NativeEndian.PutUint64(header[16:], nodeID)
		binary.NativeEndian.PutUint64(header[24:], uint64(offset))
		binary.NativeEndian.PutUint32(header[32:], uint32(len(content)))
		_, err := unix.Writev(f.device, [][]byte{header[:], content})
		return err
	}
	if status := f.server.InodeNotifyStoreCache(nodeID, offset, content); !status.Ok() {
		return fmt.Errorf("store pages at offset %d in the page cache: %w", offset, unix.Errno(status))
	}
	return nil
}

// removeNode frees the node's pages, and lets the kernel free its inode with the last reference.
func (f *filesystem) removeNode(nodeID uint64) {
	f.sessions.Delete(nodeID)
	f.server.InodeNotify(nodeID, 0, 0)
	f.server.EntryNotify(fuse.FUSE_ROOT_ID, formatNodeName(nodeID))
}

// disableInterrupts tells the kernel that FUSE_INTERRUPT is not implemented, which needs the
// ID of a request in progress. A thread that waits for a page is then always in state D, so
// that restore.Target does not take it for idle.
func (f *filesystem) disableInterrupts(requestID uint64) {
	const headerSize, interruptBit = 16, 1
	reply, _ := binary.Append(nil, binary.NativeEndian, fuse.OutHeader{Length: headerSize, Status: -int32(unix.ENOSYS), Unique: requestID | interruptBit})
	_, _ = unix.Write(f.device, reply) // fails only if the connection was aborted
}

// Lookup implements fuse.RawFileSystem.
func (f *filesystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, entry *fuse.EntryOut) fuse.Status {
	f.firstLookup.Do(func() { f.disableInterrupts(header.Unique) })
	nodeID, err := strconv.ParseUint(name, 10, 64)
	if err != nil {
		return fuse.ENOENT
	}
	*entry = fuse.EntryOut{
		NodeId: nodeID, EntryValid: attributeTimeout, AttrValid: attributeTimeout,
		Attr: fuse.Attr{Ino: nodeID, Size: nodeSize, Mode: unix.S_IFREG | 0o500, Nlink: 1},
	}
	return fuse.OK
}

// Open implements fuse.RawFileSystem.
func (*filesystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

// Flush implements fuse.RawFileSystem.
func (*filesystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read implements fuse.RawFileSystem. A short reply would read as zeros, so it is complete or an error.
func (f *filesystem) Read(_ <-chan struct{}, request *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	found, isOpen := f.sessions.Load(request.NodeId)
	if !isOpen {
		return nil, fuse.EIO
	}
	decision, err := found.(*session).serveRead(buffer[:request.Size], int64(request.Offset))
	if err != nil {
		return nil, fuse.EIO
	}
	return &readResult{fuse.ReadResultData(buffer[:request.Size]), found.(*session), decision}, fuse.OK
}

// readResult prefetches after the reply, so that the app does not wait for that.
type readResult struct {
	fuse.ReadResult
	session  *session
	decision prefetchDecision
}

// Done implements fuse.ReadResult.
func (r *readResult) Done() { r.session.prefetch(r.decision) }
