package pager

import (
	"errors"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

const (
	// From linux/fuse.h.
	opcodeLookup, opcodeForget, opcodeRead, opcodeBatchForget = 1, 2, 15, 42

	// maxIdleReaderCount bounds the threads that wait for a request. The kernel wakes one for each request of a prefetched
	// region, which costs more than serving it. fuse.Server.Serve keeps up to 17: see journal/454-fuse-readers.md.
	maxIdleReaderCount = 2
	maxReadSize        = regionPageCount * pagefile.PageSize
)

// messageBuffer holds a request, and then the content of its reply. The kernel requires room for MaxWrite bytes and the headers.
type messageBuffer [maxReadSize + pagefile.PageSize]byte

var messageBuffers = sync.Pool{New: func() any { return new(messageBuffer) }}

// serveRequests returns when the connection has ended.
func (f *filesystem) serveRequests() {
	f.startReader()
	f.readers.Wait()
	f.server.Serve() // only closes the server's descriptor, for which it has no other method
}

func (f *filesystem) startReader() {
	f.idleReaderCount.Add(1)
	f.readers.Go(f.runReader)
}

// runReader answers each request on the thread that read it. That may wait for the disk, for DelayReads
// or for killed instances, so the last idle reader first starts another.
func (f *filesystem) runReader() {
	buffer := messageBuffers.Get().(*messageBuffer)
	defer messageBuffers.Put(buffer)
	for {
		if err := f.readRequest(buffer); err != nil {
			if !errors.Is(err, unix.ENODEV) && !errors.Is(err, unix.ECONNABORTED) {
				f.logger.Error("cannot read a FUSE request; aborting the connection", "error", err)
				f.mount.AbortConnection()
			}
			return
		}
		if f.idleReaderCount.Add(-1) == 0 {
			f.startReader()
		}
		f.answerRequest(buffer)
		if !f.tryAddIdleReader() {
			return
		}
	}
}

func (f *filesystem) tryAddIdleReader() bool {
	for count := f.idleReaderCount.Load(); count < maxIdleReaderCount; count = f.idleReaderCount.Load() {
		if f.idleReaderCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (f *filesystem) readRequest(buffer *messageBuffer) error {
	for {
		// ENOENT means that the request was interrupted.
		if _, err := unix.Read(f.mount.Device, buffer[:]); !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
}

func (f *filesystem) answerRequest(buffer *messageBuffer) {
	switch header := *(*fuse.InHeader)(unsafe.Pointer(buffer)); header.Opcode {
	case opcodeRead:
		request := *(*fuse.ReadIn)(unsafe.Pointer(buffer))
		f.answerRead(&request, buffer[:request.Size])
	case opcodeLookup:
		f.answerLookup(header.Unique, unix.ByteSliceToString(buffer[unsafe.Sizeof(header):]))
	case opcodeForget, opcodeBatchForget: // These have no reply.
	default:
		f.sendReply(header.Unique, unix.ENOSYS, nil)
	}
}

func (f *filesystem) sendReply(requestID uint64, errno unix.Errno, content []byte) {
	header := fuse.OutHeader{Status: -int32(errno), Unique: requestID}
	header.Length = uint32(int(unsafe.Sizeof(header)) + len(content))
	_, _ = unix.Writev(f.mount.Device, [][]byte{viewAsBytes(&header), content}) // fails only if the request was aborted
}

func viewAsBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
