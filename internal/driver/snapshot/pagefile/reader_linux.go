package pagefile

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/pierrec/lz4/v4"
	"golang.org/x/sys/unix"
)

// tailSize is the first read of a file. It covers the index of a typical image.
const tailSize = 128 << 10

// Reader reads a stored file. All methods but Close are safe for concurrent use.
type Reader struct {
	path string
	key  Key
	// direct has O_DIRECT if the file system supports it. It reads what is decoded once, without
	// the cost of allocating page cache. cached reads Cold chunks, whose neighbors may follow.
	direct, cached int
	hasUsedCache   atomic.Bool
	cache          chunkCache
	footer         footer
	aead           cipher.AEAD
	index          index
	// chunkOffsets holds the position of each chunk, and then the end of the tier.
	chunkOffsets [tierCount][]int64
	// base is nil if the file has none. It may be read after waitForBase has returned.
	base        *Reader
	waitForBase func() error
}

// Open reads and authenticates the index of the file at path, and those of its bases.
// Each chunk is authenticated when it is read. The error for a missing file wraps both
// ErrCorrupt and os.ErrNotExist.
func Open(path string, key Key) (*Reader, error) { return finishOpen(startOpen(path, key)) }

// OpenWithID is Open for a file that must have the given ID.
func OpenWithID(path string, key Key, id ID) (*Reader, error) {
	return finishOpen(StartOpen(path, key, id))
}

// StartOpen is OpenWithID, but opens the bases in the background. Until WaitForBases
// has succeeded, only LoadWorkingSet may read pages.
func StartOpen(path string, key Key, id ID) (*Reader, error) {
	r, err := startOpen(path, key)
	if err == nil && r.ID() != id {
		r.Close()
		return nil, r.newCorruptError("the file was replaced by a different one")
	}
	return r, err
}

func startOpen(path string, key Key) (*Reader, error) {
	r := &Reader{path: path, key: key, direct: -1, cached: -1, waitForBase: func() error { return nil }}
	err := r.openDescriptors()
	if err == nil {
		err = r.readIndex()
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	if r.index.basePath != "" {
		r.waitForBase = sync.OnceValue(func() (err error) {
			r.base, err = StartOpen(r.index.basePath, r.index.BaseKey, r.index.BaseID)
			return err
		})
		go func() { _ = r.waitForBase() }()
	}
	return r, nil
}

func finishOpen(r *Reader, err error) (*Reader, error) {
	if err != nil {
		return nil, err
	}
	if err := r.WaitForBases(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// WaitForBases completes StartOpen.
func (r *Reader) WaitForBases() error {
	if err := r.waitForBase(); err != nil || r.base == nil {
		return err
	}
	return r.base.WaitForBases()
}

func (r *Reader) newCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s: %w", ErrCorrupt, r.path, fmt.Errorf(format, arguments...))
}

func (r *Reader) openDescriptors() (err error) {
	// os.Open would spend five more system calls on registering with the poller.
	for _, descriptor := range []*int{&r.direct, &r.cached} {
		*descriptor, err = unix.Open(r.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if errors.Is(err, unix.ENOENT) {
			return r.newCorruptError("%w", err)
		} else if err != nil {
			return fmt.Errorf("open %s: %w", r.path, err)
		}
	}
	// Both calls affect only speed.
	_, _ = unix.FcntlInt(uintptr(r.direct), unix.F_SETFL, unix.O_DIRECT)
	_ = unix.Fadvise(r.cached, 0, 0, unix.FADV_RANDOM)
	return nil
}

func (r *Reader) readIndex() error {
	fileSize, err := unix.Seek(r.direct, 0, io.SeekEnd)
	if err != nil || fileSize < footerSize {
		return r.newCorruptError("size is %d bytes, expected at least %d", fileSize, footerSize)
	}
	space := acquireWorkspace()
	defer space.release()
	tail, err := r.readAligned(space.input, max(fileSize-tailSize, 0), fileSize)
	if err != nil {
		return err
	}
	tail, encodedFooter := tail[:len(tail)-footerSize], tail[len(tail)-footerSize:]
	indexEnd := fileSize - footerSize
	if _, err := binary.Decode(encodedFooter, binary.LittleEndian, &r.footer); err != nil || r.footer.Magic != magic || r.footer.IndexSize > uint64(indexEnd) {
		return r.newCorruptError("the footer is invalid")
	}
	indexSize := int64(r.footer.IndexSize)
	if indexSize > int64(len(tail)) {
		if tail, err = r.readAligned(space.input, indexEnd-indexSize, indexEnd); err != nil {
			return err
		}
	}
	if r.aead, err = r.footer.deriveCipher(r.key); err != nil {
		return err
	}
	sealed := tail[int64(len(tail))-indexSize:]
	encoded, err := r.aead.Open(sealed[:0], makeNonce(indexTier, 0), sealed, nil)
	if err == nil {
		err = r.index.decode(encoded)
	}
	if err != nil {
		return r.newCorruptError("decode the index: %w", err)
	}
	if end := r.computeChunkOffsets(); end != indexEnd-indexSize {
		return r.newCorruptError("the index is at offset %d, expected %d", indexEnd-indexSize, end)
	}
	return nil
}

func (r *Reader) computeChunkOffsets() (end int64) {
	for tier, sizes := range r.index.chunkSizes {
		offsets := append(make([]int64, 0, len(sizes)+1), end)
		for _, size := range sizes {
			end += int64(size)
			offsets = append(offsets, end)
		}
		r.chunkOffsets[tier] = offsets
	}
	return end
}

// allocateAligned returns a buffer for O_DIRECT.
func allocateAligned(size int) []byte {
	buffer := make([]byte, size+PageSize)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%PageSize:][:size]
}

// readAligned returns the stored bytes from start to end, in buffer if it is large enough.
func (r *Reader) readAligned(buffer []byte, start, end int64) ([]byte, error) {
	alignedStart := start &^ (PageSize - 1)
	size := int(end-alignedStart+PageSize-1) &^ (PageSize - 1)
	if size > len(buffer) {
		buffer = allocateAligned(size)
	}
	return buffer[start-alignedStart : end-alignedStart], r.readAtLeast(r.direct, buffer[:size], alignedStart, int(end-alignedStart))
}

func (r *Reader) readAtLeast(descriptor int, buffer []byte, offset int64, minSize int) error {
	for done := 0; done < minSize; {
		switch size, err := unix.Pread(descriptor, buffer[done:], offset+int64(done)); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.ENOMEM):
			return fmt.Errorf("read %s: %w", r.path, err)
		case err != nil:
			return r.newCorruptError("read at offset %d: %w", offset, err)
		case size == 0:
			return r.newCorruptError("read at offset %d: %w", offset, io.ErrUnexpectedEOF)
		default:
			done += size
		}
	}
	return nil
}

// decodeChunk decrypts sealed in place. The result is part of sealed or of output.
func (r *Reader) decodeChunk(tier Tier, chunkNumber uint32, sealed, output []byte) ([]byte, error) {
	compressed, err := r.decryptChunk(tier, chunkNumber, sealed)
	expectedSize := int(min(tier.getChunkPageCount(), r.index.SlotCounts[tier]-chunkNumber*tier.getChunkPageCount())) * PageSize
	if err != nil || len(compressed) == expectedSize {
		return compressed, err
	}
	if size, err := lz4.UncompressBlock(compressed, output); err != nil || size != expectedSize {
		return nil, r.newCorruptError("the chunk at offset %d does not decompress to %d bytes", r.chunkOffsets[tier][chunkNumber], expectedSize)
	}
	return output[:expectedSize], nil
}

func (r *Reader) decryptChunk(tier Tier, chunkNumber uint32, sealed []byte) ([]byte, error) {
	compressed, err := r.aead.Open(sealed[:0], makeNonce(tier, chunkNumber), sealed, nil)
	if err != nil {
		return nil, r.newCorruptError("the chunk at offset %d fails authentication", r.chunkOffsets[tier][chunkNumber])
	}
	return compressed, nil
}

// ReadAt implements io.ReaderAt for the logical file, which continues with zeros after Size.
func (r *Reader) ReadAt(buffer []byte, offset int64) (done int, err error) {
	var position cursor
	defer position.release()
	for done < len(buffer) {
		page, err := position.readPage(r, uint32((offset+int64(done))/PageSize))
		if err != nil {
			return done, err
		}
		done += copy(buffer[done:], page[(offset+int64(done))%PageSize:])
	}
	return done, nil
}

// ID identifies the file.
func (r *Reader) ID() ID { return r.footer.getID() }

// Size returns the size of the logical file, which is a multiple of PageSize.
func (r *Reader) Size() uint64 { return r.index.Size }

// Metadata returns the argument of Writer.Finish.
func (r *Reader) Metadata() []byte { return r.index.metadata }

// GetTier returns the tier of a logical page. Pages of zeros are Cold.
func (r *Reader) GetTier(page uint32) Tier {
	switch tier, _, isStored := r.index.findPage(page); {
	case !isStored || tier == inBase:
		return Cold
	case tier == hotInBase:
		return Hot
	default:
		return tier
	}
}

// ListPages returns the logical pages of a tier, in ascending order.
func (r *Reader) ListPages(tier Tier) []uint32 {
	if tier == Hot {
		return r.listExtentPages(Hot, hotInBase)
	}
	return r.listExtentPages(tier)
}

func (r *Reader) listExtentPages(tiers ...Tier) []uint32 {
	pages := make([]uint32, 0, r.index.SlotCounts[tiers[0]])
	for _, run := range r.index.extents {
		for index := uint32(0); slices.Contains(tiers, run.tier) && index < run.pageCount; index++ {
			pages = append(pages, run.firstPage+index)
		}
	}
	return pages
}

// Close releases the file and its base, and drops them from the page cache.
func (r *Reader) Close() error {
	if r.waitForBase() == nil && r.base != nil {
		r.base.Close()
	}
	if r.cache.area != nil {
		unix.Munmap(r.cache.area)
	}
	if r.hasUsedCache.Load() { // The call waits for every CPU.
		_ = unix.Fadvise(r.cached, 0, 0, unix.FADV_DONTNEED)
	}
	err := errors.Join(unix.Close(r.direct), unix.Close(r.cached))
	r.direct, r.cached = -1, -1
	return err
}
