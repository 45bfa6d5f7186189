package pager

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/lab"
)

const opcodeLookup, opcodeForget, opcodeRead, opcodeInterrupt, opcodeBatchForget = 1, 2, 15, 36, 42

// requestLoop replaces fuse.Server.Serve. The switch rN keeps at most N idle readers, and adds one when none is idle.
// fixN has exactly N readers, so a blocked request delays the others; it only bounds the gain.
type requestLoop struct {
	filesystem   *filesystem
	maxIdleCount int32
	isFixed      bool
	idleCount    atomic.Int32
	readers      sync.WaitGroup
}

type requestBuffers struct {
	request [33 * pagefile.PageSize]byte
	header  fuse.OutHeader
	payload [regionPageCount * pagefile.PageSize]byte
}

var freeBuffers = make(chan *requestBuffers, 64)

func (f *filesystem) serveRequests() {
	for count := range int32(18) {
		suffix := formatNodeName(uint64(count))
		if loop := (&requestLoop{filesystem: f, maxIdleCount: count, isFixed: lab.Has("fix" + suffix)}); loop.isFixed || lab.Has("r"+suffix) {
			for range count {
				loop.startReader()
			}
			loop.readers.Wait()
			unix.Close(f.device)
			return
		}
	}
	f.server.Serve()
}

func (l *requestLoop) startReader() {
	l.idleCount.Add(1)
	l.readers.Go(l.readRequests)
}

func (l *requestLoop) readRequests() {
	var buffers *requestBuffers
	select {
	case buffers = <-freeBuffers:
	default:
		buffers = new(requestBuffers)
	}
	defer func() {
		select {
		case freeBuffers <- buffers:
		default:
		}
	}()
	for {
		size, err := unix.Read(l.filesystem.device, buffers.request[:])
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
			continue
		} else if err != nil {
			return
		}
		if l.idleCount.Add(-1) == 0 && !l.isFixed {
			l.startReader()
		}
		l.filesystem.answerRequest(buffers, size)
		for {
			count := l.idleCount.Load()
			if count >= l.maxIdleCount {
				return
			} else if l.idleCount.CompareAndSwap(count, count+1) {
				break
			}
		}
		if lab.Has("spin") {
			request := unix.PollFd{Fd: int32(l.filesystem.device), Events: unix.POLLIN}
			for start := time.Now(); request.Revents == 0 && time.Since(start) < 200*time.Microsecond; {
				unix.RawSyscall(unix.SYS_POLL, uintptr(unsafe.Pointer(&request)), 1, 0)
			}
		}
	}
}

func (f *filesystem) answerRequest(buffers *requestBuffers, size int) {
	header := (*fuse.InHeader)(unsafe.Pointer(&buffers.request))
	status, payloadSize := fuse.ENOSYS, 0
	switch header.Opcode {
	case opcodeForget, opcodeBatchForget, opcodeInterrupt:
		return
	case opcodeLookup:
		entry := (*fuse.EntryOut)(unsafe.Pointer(&buffers.payload))
		if status = f.Lookup(nil, header, string(buffers.request[unsafe.Sizeof(*header):size-1]), entry); status.Ok() {
			payloadSize = int(unsafe.Sizeof(*entry))
		}
	case opcodeRead:
		var result fuse.ReadResult
		if result, status = f.Read(nil, (*fuse.ReadIn)(unsafe.Pointer(header)), buffers.payload[:]); status.Ok() {
			defer result.Done()
			payloadSize = result.Size()
		}
	}
	buffers.header = fuse.OutHeader{Length: uint32(16 + payloadSize), Status: -int32(status), Unique: header.Unique}
	_, _ = unix.Write(f.device, unsafe.Slice((*byte)(unsafe.Pointer(&buffers.header)), buffers.header.Length))
}
