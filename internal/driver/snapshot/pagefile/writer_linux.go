package pagefile

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/pierrec/lz4/v4"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/util/background"
)

const (
	// batchSize is the plaintext that one goroutine compresses and encrypts.
	batchSize = 1 << 20
	// maxEncoderCount bounds those goroutines for each tier, to leave cores to wakes.
	maxEncoderCount = 3
)

var (
	zeroPage     [PageSize]byte
	batchBuffers = sync.Pool{New: func() any { return new([batchSize]byte) }}
	compressors  = sync.Pool{New: func() any { return new(lz4.Compressor) }}
)

// sealedBatch is consecutive chunks of one tier. Its fields are set when done is closed.
type sealedBatch struct {
	done       chan struct{}
	content    []byte
	chunkSizes []uint32
}

type tierStream struct {
	pending []byte         // pages that are not yet in a batch
	batches []*sealedBatch // not yet written
}

// Writer writes a logical file sequentially. The index is written last, so a file
// that was not finished never opens. Renaming and fsync are left to the caller.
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
	if tier == Hot && w.index.SlotCounts[Hot] == MaxHotPageCount {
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
	if stream.pending == nil {
		stream.pending = batchBuffers.Get().(*[batchSize]byte)[:0]
	}
	stream.pending = append(stream.pending, content...)
	if len(stream.pending) == batchSize {
		w.startBatch(tier)
	}
}

// startBatch seals the pending pages of tier on another goroutine.
func (w *Writer) startBatch(tier Tier) {
	stream := &w.streams[tier]
	if count := len(stream.batches); count >= maxEncoderCount {
		<-stream.batches[count-maxEncoderCount].done
		if tier == Cold { // The other tiers follow it in the file.
			w.writeOldestBatch(tier)
		}
	}
	plain, batch := stream.pending, &sealedBatch{done: make(chan struct{})}
	firstChunk := (w.index.SlotCounts[tier] - uint32(len(plain)/PageSize)) / tier.getChunkPageCount()
	stream.pending, stream.batches = nil, append(stream.batches, batch)
	go func() {
		batch.sealChunks(w.aead, tier, firstChunk, plain)
		batchBuffers.Put((*[batchSize]byte)(plain[:batchSize]))
		close(batch.done)
	}()
}

func (b *sealedBatch) sealChunks(aead cipher.AEAD, tier Tier, chunkNumber uint32, plain []byte) {
	compressor := compressors.Get().(*lz4.Compressor)
	defer compressors.Put(compressor)
	chunkSize := int(tier.getChunkPageCount()) * PageSize
	compressed := make([]byte, lz4.CompressBlockBound(chunkSize))
	b.content = make([]byte, 0, len(plain)/2)
	for chunk := range slices.Chunk(plain, chunkSize) {
		background.Yield()
		if size, err := compressor.CompressBlock(chunk, compressed); err == nil && size > 0 && size < len(chunk) {
			chunk = compressed[:size]
		}
		b.content = aead.Seal(slices.Grow(b.content, len(chunk)+tagSize), makeNonce(tier, chunkNumber), chunk, nil)
		b.chunkSizes = append(b.chunkSizes, uint32(len(chunk)+tagSize))
		chunkNumber++
	}
}

func (w *Writer) writeOldestBatch(tier Tier) {
	stream := &w.streams[tier]
	batch := stream.batches[0]
	stream.batches = slices.Delete(stream.batches, 0, 1)
	<-batch.done
	w.index.chunkSizes[tier] = append(w.index.chunkSizes[tier], batch.chunkSizes...)
	if w.err == nil {
		_, w.err = w.file.Write(batch.content)
	}
}

// Finish writes the index, with metadata for Reader.Metadata, and closes the file.
func (w *Writer) Finish(metadata []byte) error {
	w.AlignToPage()
	for tier := range tierCount {
		if len(w.streams[tier].pending) > 0 {
			w.startBatch(tier)
		}
	}
	for tier := range tierCount {
		for len(w.streams[tier].batches) > 0 {
			w.writeOldestBatch(tier)
		}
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
