package pagefile

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	workspaceSize, outputSize = 256 << 10, hotChunkPageCount * PageSize
	// maxReadSize bounds one read of consecutive chunks, which is then aligned at both ends.
	maxReadSize = workspaceSize - outputSize - 2*PageSize

	// Reused workspaces are parts of huge pages, because the kernel pins them for each read and each store.
	hugePageSize, maxHugePageCount = 2 << 20, 6
)

// workspace holds the buffers of one goroutine that decodes chunks.
type workspace struct {
	input, output []byte
	isReused      bool
}

var (
	// freeWorkspaces is no sync.Pool, which would be empty at most wakes: the page faults
	// in a new buffer cost more than decoding into it.
	freeWorkspaces = make(chan *workspace, maxHugePageCount*hugePageSize/workspaceSize)
	hugePageCount  atomic.Int64
)

func acquireWorkspace() *workspace {
	select {
	case space := <-freeWorkspaces:
		return space
	default:
	}
	if hugePageCount.Add(1) > maxHugePageCount {
		buffer := allocateAligned(workspaceSize)
		return &workspace{input: buffer[outputSize:], output: buffer[:outputSize]}
	}
	for buffer := range slices.Chunk(allocateHugePage(), workspaceSize) {
		freeWorkspaces <- &workspace{input: buffer[outputSize:], output: buffer[:outputSize], isReused: true}
	}
	return acquireWorkspace()
}

// allocateHugePage returns memory that is never freed, or nil.
func allocateHugePage() []byte {
	area, err := unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil
	}
	page := area[-uintptr(unsafe.Pointer(&area[0]))%hugePageSize:][:hugePageSize]
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE) // affects only speed
	return page
}

func (w *workspace) release() {
	if w.isReused {
		freeWorkspaces <- w
	}
}
