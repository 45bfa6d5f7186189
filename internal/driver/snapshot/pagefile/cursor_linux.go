package pagefile

import "golang.org/x/sys/unix"

// cursor reads single pages. Consecutive pages alternate between tiers, so it keeps the last chunk that
// it decoded from each tier of a file and of its bases. The zero value is ready for use.
type cursor [(maxLevel + 1) * tierCount]decodedChunk

type decodedChunk struct {
	space   *workspace
	address chunkAddress
	plain   []byte
}

type chunkAddress struct {
	reader *Reader
	tier   Tier
	number uint32
}

// findChunk returns the chunk that stores page, and the page's index in it. It reports false for a page of zeros.
func (r *Reader) findChunk(page uint32) (chunk chunkAddress, index uint32, isStored bool) {
	tier, slot, isStored := r.index.findPage(page)
	if isStored && tier.isInBase() {
		return r.base.findChunk(slot)
	}
	return chunkAddress{r, tier, slot / tier.getChunkPageCount()}, slot % tier.getChunkPageCount(), isStored
}

// readPage returns a read-only page that is valid until the next call.
func (c *cursor) readPage(source *Reader, page uint32) (content []byte, err error) {
	chunk, index, isStored := source.findChunk(page)
	if !isStored {
		return zeroPage[:], nil
	}
	last := &c[Tier(chunk.reader.Level())*tierCount+chunk.tier]
	if chunk != last.address {
		if err := last.load(chunk); err != nil {
			return nil, err
		}
	}
	return last.plain[index*PageSize:][:PageSize], nil
}

func (d *decodedChunk) load(chunk chunkAddress) (err error) {
	if d.space == nil {
		d.space = acquireWorkspace()
	}
	d.address = chunkAddress{}
	r := chunk.reader
	r.hasUsedCache.Store(true)
	sealed := d.space.input[:r.index.chunkSizes[chunk.tier][chunk.number]]
	if offset := r.chunkOffsets[chunk.tier][chunk.number]; offset+int64(len(sealed)) <= r.cache.size.Load() {
		copy(sealed, r.cache.content[offset:])
	} else if err := r.readAtLeast(r.cached, sealed, r.chunkOffsets[chunk.tier][chunk.number], len(sealed)); err != nil {
		return err
	}
	d.plain, err = r.decodeChunk(chunk.tier, chunk.number, sealed, d.space.output)
	if err == nil {
		d.address = chunk
	}
	return err
}

func (c *cursor) release() {
	for _, last := range c {
		if last.space != nil {
			last.space.release()
		}
	}
	*c = cursor{}
}

// chunkRange is the chunks [first, end) of one tier.
type chunkRange struct{ first, end uint32 }

// StartReadahead starts to read the chunks of the Cold pages in a range into the
// page cache, still encrypted, so that ReadAt does not wait for the disk.
func (r *Reader) StartReadahead(firstPage, pageCount uint32) {
	// A page that has left the working set may still be Hot in a base.
	var ranges [maxLevel + 1][tierCount]chunkRange
	for page := firstPage; page < firstPage+pageCount; page++ {
		if tier, _, _ := r.index.findPage(page); tier != Cold && tier != inBase {
			continue
		}
		if chunk, _, isStored := r.findChunk(page); isStored {
			chunks := &ranges[chunk.reader.Level()][chunk.tier]
			if chunks.end == 0 {
				chunks.first = chunk.number
			}
			chunks.first, chunks.end = min(chunks.first, chunk.number), max(chunks.end, chunk.number+1)
		}
	}
	for file := r; file != nil; file = file.base {
		for tier, chunks := range ranges[file.Level()] {
			if chunks.end > 0 && file.chunkOffsets[tier][chunks.end] > file.cache.size.Load() {
				offsets := file.chunkOffsets[tier]
				end := min(chunks.end, chunks.first+pageCount) // Neighboring pages may refer to distant parts of a base.
				file.hasUsedCache.Store(true)
				_ = unix.Fadvise(file.cached, offsets[chunks.first], offsets[end]-offsets[chunks.first], unix.FADV_WILLNEED)
			}
		}
	}
}

// AdviseSequential enables the kernel's readahead, for a caller that reads most of the file in order.
func (r *Reader) AdviseSequential() { _ = unix.Fadvise(r.cached, 0, 0, unix.FADV_NORMAL) }
