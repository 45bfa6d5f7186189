package pager

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/fusemount"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

const (
	// nodeSize is the size of every file, so that one can be opened before the image's index is read.
	nodeSize = 1 << 40
	// attributeTimeout, in seconds, keeps the kernel from asking for attributes again.
	attributeTimeout = math.MaxInt32
	// lookupBatchSize is the number of consecutive sessions that share the cost of one stub process in openNode.
	lookupBatchSize = 16
)

// filesystem is a read-only FUSE file system with one file for each session. Node
// IDs are never reused, so no page of one image can appear in another.
type filesystem struct {
	server          *fuse.Server // negotiates the protocol and sends invalidations, but serves no request
	logger          *slog.Logger
	mount           *fusemount.Mount
	lastNodeID      atomic.Uint64
	sessions        sync.Map // node ID -> *session
	delayedMemories sync.Map // a set of *Memory
	firstLookup     sync.Once

	readers         sync.WaitGroup
	idleReaderCount atomic.Int32 // those that wait for a request, or are about to

	// storeFile is a duplicate of mount.Device, which the server closes when the connection ends.
	storeFile   *os.File
	storeDevice syscall.RawConn // of storeFile
}

func startFilesystem(config Config, logger *slog.Logger) (f *filesystem, err error) {
	f = &filesystem{logger: logger}
	f.lastNodeID.Store(fuse.FUSE_ROOT_ID)
	if f.mount, err = fusemount.Start(fusemount.Config{IsPrivileged: config.IsPrivileged, WatchedPID: config.WatchedPID}); err != nil {
		return nil, err
	}
	f.server, err = fuse.NewServer(fuse.NewDefaultRawFileSystem(), fmt.Sprintf("/dev/fd/%d", f.mount.Device), &fuse.MountOptions{
		// With one page of readahead a fault requests exactly its page, and waits for it killably.
		MaxReadAhead:             pagefile.PageSize,
		MaxWrite:                 maxReadSize, // also limits reads
		MaxBackground:            4096,
		ExplicitDataCacheControl: true,
		DisableSplice:            true,
		Logger:                   slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	})
	served := make(chan struct{})
	if err == nil {
		err = f.duplicateDevice()
		go func() {
			defer close(served)
			f.serveRequests()
		}()
	}
	if err == nil {
		// ENOSYS in the replies to this open and close makes the kernel omit both requests from now on.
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

func (f *filesystem) duplicateDevice() error {
	descriptor, err := unix.FcntlInt(uintptr(f.mount.Device), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		f.storeFile = os.NewFile(uintptr(descriptor), "/dev/fuse")
		f.storeDevice, err = f.storeFile.SyscallConn()
	}
	return err
}

func (f *filesystem) close() {
	f.mount.AbortConnection()
	f.storeFile.Close()
	unix.Close(f.mount.Root)
}

func formatNodeName(nodeID uint64) string { return strconv.FormatUint(nodeID, 10) }

func (f *filesystem) openNode(nodeID uint64) (int, error) {
	nextNames := make([]string, lookupBatchSize-1)
	for index := range nextNames {
		nextNames[index] = formatNodeName(nodeID + 1 + uint64(index))
	}
	return f.mount.OpenEntry(formatNodeName(nodeID), unix.O_RDONLY, nextNames...)
}

// storePages inserts content into the page cache. It blocks, unkillably, on a page for
// which a read request is pending, so it is used only before the app runs.
// It avoids Server.InodeNotifyStoreCache, whose allocations cost as much as storing a short run of pages.
func (f *filesystem) storePages(nodeID uint64, offset int64, content []byte) (err error) {
	type notification struct {
		fuse.OutHeader
		fuse.NotifyStoreOut
	}
	const headerSize = unsafe.Sizeof(notification{})
	controlError := f.storeDevice.Control(func(descriptor uintptr) {
		header := notification{
			fuse.OutHeader{Length: uint32(int(headerSize) + len(content)), Status: -fuse.NOTIFY_STORE_CACHE},
			fuse.NotifyStoreOut{Nodeid: nodeID, Offset: uint64(offset), Size: uint32(len(content))},
		}
		_, err = unix.Writev(int(descriptor), [][]byte{viewAsBytes(&header), content})
	})
	if err = cmp.Or(controlError, err); err != nil {
		return fmt.Errorf("store pages at offset %d in the page cache: %w", offset, err)
	}
	return nil
}

// removeNode frees the node's pages, and lets the kernel free its inode with the last reference.
func (f *filesystem) removeNode(nodeID uint64) {
	f.sessions.Delete(nodeID)
	f.server.InodeNotify(nodeID, 0, 0)
	f.mount.InvalidateEntry(f.server, formatNodeName(nodeID))
}

func (f *filesystem) answerLookup(requestID uint64, name string) {
	f.firstLookup.Do(func() { f.mount.DisableInterrupts(requestID) })
	nodeID, err := strconv.ParseUint(name, 10, 64)
	if err != nil {
		f.sendReply(requestID, unix.ENOENT, nil)
		return
	}
	f.sendReply(requestID, 0, viewAsBytes(&fuse.EntryOut{
		NodeId: nodeID, EntryValid: attributeTimeout, AttrValid: attributeTimeout,
		Attr: fuse.Attr{Ino: nodeID, Size: nodeSize, Mode: unix.S_IFREG | 0o500, Nlink: 1},
	}))
}

// answerRead replies with all of content or with an error, because a short reply would read as zeros.
func (f *filesystem) answerRead(request *fuse.ReadIn, content []byte) {
	found, isOpen := f.sessions.Load(request.NodeId)
	if !isOpen {
		f.sendReply(request.Unique, unix.EIO, nil)
		return
	}
	s := found.(*session)
	f.waitWhileDelayed(s)
	regions, err := s.serveRead(content, int64(request.Offset))
	if err != nil {
		f.sendReply(request.Unique, unix.EIO, nil)
		return
	}
	f.sendReply(request.Unique, 0, content)
	s.prefetchRegions(regions) // after the reply, so that the app does not wait for it
}
