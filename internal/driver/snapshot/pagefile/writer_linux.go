package pagefile

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/pierrec/lz4/v4"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/util/background"
)

// blockSize is the capacity of one buffer of sealed chunks, and so the size of a write.
const blockSize = 512 << 10

var (
	zeroPage [PageSize]byte
	// Without these pools, the garbage of each checkpoint would start a collection.
	blocks   = sync.Pool{New: func() any { return new([blockSize]byte) }}
	encoders = sync.Pool{New: func() any { return new(encoder) }}
)

type encoder struct {
	lz4.Compressor
	output [(hotChunkPageCount + 1) * PageSize]byte // exceeds lz4.CompressBlockBound of a chunk
}

type tierStream struct {
	pending []byte   // the pages of the incomplete chunk
	sealed  [][]byte // blocks that are not yet written
}

// Writer writes a logical file sequentially. The index is written last, so a file
// that was not finished never opens. Renaming and fsync are left to the caller.
// It compresses on the caller's goroutine, so that it occupies one core at most, and yields to wakes.
type Writer struct {
	file    *os.File
	footer  footer
	aead    cipher.AEAD
	index   index // Size is the current offset
	tier    Tier
	page    [PageSize]byte // the incomplete last page
	streams [tierCount]tierStream
	source  cursor // of CopyFrom and ShareFrom
	err     error  // of the first failed write to file

	unsharedPageCount int
	awaited           <-chan struct{}
}

// Create creates or truncates the file at path.
func Create(path string, key Key) (*Writer, error) {
	w := &Writer{footer: footer{Magic: magic}}
	rand.Read(w.footer.Salt[:])
	var err error
	if w.aead, err = w.footer.deriveCipher(key); err != nil {
		return nil, err
	}
	if w.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return nil, err
	}
	return w, nil
}

// Close releases the file. It does not finish it.
func (w *Writer) Close() error {
	w.source.release()
	return w.file.Close()
}

// Offset returns the logical position of the next byte.
func (w *Writer) Offset() uint64 { return w.index.Size }

// SetTier selects the tier of the pages that are completed from now on. It is Cold at first.
func (w *Writer) SetTier(tier Tier) { w.tier = tier }

// StopYieldingAfter makes the writer ignore wakes once awaited is closed, because one of them waits for it.
func (w *Writer) StopYieldingAfter(awaited <-chan struct{}) { w.awaited = awaited }

// Write appends data.
func (w *Writer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		page, size := rest, PageSize
		if used := w.index.Size % PageSize; used > 0 || len(rest) < PageSize {
			page, size = w.page[:], copy(w.page[used:], rest)
		}
		rest = rest[size:]
		w.index.Size += uint64(size)
		if w.index.Size%PageSize == 0 {
			w.addPage(uint32(w.index.Size/PageSize-1), page[:PageSize])
		}
	}
	return len(data), w.err
}

// AlignToPage pads the file to a page boundary and returns the new Offset.
func (w *Writer) AlignToPage() uint64 {
	_, _ = w.Write(zeroPage[:-w.Offset()%PageSize]) // Finish returns the error
	return w.Offset()
}

// SkipToPage appends zeros up to a page that is not before Offset.
func (w *Writer) SkipToPage(page uint32) {
	w.AlignToPage()
	w.index.Size = uint64(page) * PageSize
}

// CopyFrom appends size bytes of source, from offset.
func (w *Writer) CopyFrom(source *Reader, offset, size uint64) error {
	for end := offset + size; offset < end; {
		page, err := w.source.readPage(source, uint32(offset/PageSize))
		if err != nil {
			return err
		}
		part := page[offset%PageSize:]
		written, err := w.Write(part[:min(uint64(len(part)), end-offset)])
		if err != nil {
			return err
		}
		offset += uint64(written)
	}
	return nil
}

// ShareFrom is CopyFrom for whole pages, but stores Cold pages, and pages that stay Hot,
// as references to the base of source, or to source if it has no base. That file becomes the base,
// and must stay at its path. A base therefore never has a base. All calls must pass one source.
func (w *Writer) ShareFrom(source *Reader, offset, size uint64) error {
	if (offset|size|w.Offset())%PageSize != 0 {
		return fmt.Errorf("offset %d, size %d or the writer's offset %d is not a multiple of %d", offset, size, w.Offset(), PageSize)
	}
	base := source
	if source.base != nil {
		base = source.base
	}
	if w.index.basePath != "" && w.index.BaseID != base.ID() {
		return fmt.Errorf("source %s differs from the base %s", base.path, w.index.basePath)
	}
	for end := offset + size; offset < end; offset += PageSize {
		basePage := uint32(offset / PageSize)
		tier, slot, isShared := source.index.findPage(basePage)
		if source.base != nil {
			basePage, isShared = slot, isShared && tier.isInBase()
		}
		referenceTier := inBase
		if w.selectTier() != Cold {
			baseTier, _, isStored := base.index.findPage(basePage)
			referenceTier, isShared = hotInBase, isShared && isStored && baseTier == Hot && w.selectTier() == Hot
		}
		if isShared {
			w.index.basePath, w.index.BaseKey, w.index.BaseID = base.path, base.key, base.ID()
			w.index.addPage(uint32(w.index.Size/PageSize), referenceTier, basePage)
			w.index.Size += PageSize
			continue
		}
		if _, _, isStored := source.findChunk(uint32(offset / PageSize)); isStored {
			w.unsharedPageCount++
		}
		if err := w.CopyFrom(source, offset, PageSize); err != nil {
			return err
		}
	}
	return nil
}

// CountUnsharedPages returns the number of pages that ShareFrom had to copy.
func (w *Writer) CountUnsharedPages() int { return w.unsharedPageCount }

func (w *Writer) selectTier() Tier {
	tier := w.tier
	if tier == Startup && w.index.SlotCounts[Startup] == maxStartupPageCount {
		tier = Hot
	}
	if (tier == Hot || tier == Written) && w.index.SlotCounts[Hot]+w.index.SlotCounts[Written] == MaxHotPageCount {
		tier = Cold
	}
	return tier
}

func (w *Writer) addPage(page uint32, content []byte) {
	tier := w.selectTier()
	// A page of zeros in the working set is stored, because it would otherwise be a miss.
	if tier == Cold && bytes.Equal(content, zeroPage[:]) {
		return
	}
	w.index.addPage(page, tier, w.index.SlotCounts[tier])
	w.index.SlotCounts[tier]++
	stream := &w.streams[tier]
	stream.pending = append(stream.pending, content...)
	if len(stream.pending) == int(tier.getChunkPageCount())*PageSize {
		w.sealChunk(tier)
	}
}

// sealChunk compresses and encrypts the pending pages of tier.
func (w *Writer) sealChunk(tier Tier) {
	background.YieldUntil(w.awaited)
	stream, encoder := &w.streams[tier], encoders.Get().(*encoder)
	defer encoders.Put(encoder)
	chunk := stream.pending
	stream.pending = chunk[:0]
	if size, err := encoder.CompressBlock(chunk, encoder.output[:]); err == nil && size > 0 && size < len(chunk) {
		chunk = encoder.output[:size]
	}
	sealedSize := len(chunk) + tagSize
	if count := len(stream.sealed); count == 0 || len(stream.sealed[count-1])+sealedSize > blockSize {
		if tier == Cold { // The other tiers follow it in the file.
			w.writeBlocks(tier)
		}
		stream.sealed = append(stream.sealed, blocks.Get().(*[blockSize]byte)[:0])
	}
	block := &stream.sealed[len(stream.sealed)-1]
	*block = w.aead.Seal(*block, makeNonce(tier, uint32(len(w.index.chunkSizes[tier]))), chunk, nil)
	w.index.chunkSizes[tier] = append(w.index.chunkSizes[tier], uint32(sealedSize))
}

func (w *Writer) writeBlocks(tier Tier) {
	for _, block := range w.streams[tier].sealed {
		if w.err == nil {
			_, w.err = w.file.Write(block)
		}
		blocks.Put((*[blockSize]byte)(block[:blockSize]))
	}
	w.streams[tier].sealed = nil
}

// Finish writes the index, with metadata for Reader.Metadata, and closes the file.
func (w *Writer) Finish(metadata []byte) error {
	w.AlignToPage()
	for tier := range tierCount {
		if len(w.streams[tier].pending) > 0 {
			w.sealChunk(tier)
		}
		w.writeBlocks(tier)
	}
	w.index.metadata = metadata
	encoded, err := w.index.encode()
	if err = errors.Join(w.err, err); err == nil {
		sealed := w.aead.Seal(nil, makeNonce(indexTier, 0), encoded, nil)
		w.footer.IndexSize = uint64(len(sealed))
		_, err = w.file.Write(sealed)
	}
	if err == nil {
		err = binary.Write(w.file, binary.LittleEndian, &w.footer)
	}
	return errors.Join(err, w.Close())
}

// EvictFromPageCache writes the file at path back to its disk and drops its cached pages.
func EvictFromPageCache(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return errors.Join(unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
