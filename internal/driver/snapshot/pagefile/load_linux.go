package pagefile

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/util/background"
)

// decoderSlots is a semaphore for the goroutines of all loads that are not waiting for the disk.
// More than one for each CPU would only compete with the event loops.
var decoderSlots = make(chan struct{}, runtime.NumCPU())

// chunkRange is the chunks [first, end) of one tier.
type chunkRange struct{ first, end uint32 }

// listReads divides a tier into reads of at most maxReadSize.
func (r *Reader) listReads(tier Tier) (reads []chunkRange) {
	const maxPageCount = 128 // keeps the work of a read bounded if its pages compress well
	offsets := r.chunkOffsets[tier]
	for first, count := uint32(0), r.index.countChunks(tier); first < count; {
		end := first + 1
		for end < count && offsets[end+1]-offsets[first] <= maxReadSize && (end-first)*tier.getChunkPageCount() < maxPageCount {
			end++
		}
		reads = append(reads, chunkRange{first, end})
		first = end
	}
	return reads
}

// visitChunks reads a tier on workerCount goroutines, of which the caller's is one. Each holds one of slots during visit.
// diskTime is the mean time for which they waited for reads.
func (r *Reader) visitChunks(tier Tier, workerCount int, slots chan struct{}, visit func(chunkNumber uint32, sealed, output []byte) error) (diskTime time.Duration, err error) {
	reads := r.listReads(tier)
	var startedCount, totalDiskTime atomic.Int64
	runWorker := func() error {
		space := acquireWorkspace()
		defer space.release()
		for index := startedCount.Add(1) - 1; index < int64(len(reads)); index = startedCount.Add(1) - 1 {
			read, startTime := reads[index], time.Now()
			sealed, err := r.readAligned(space.input, r.chunkOffsets[tier][read.first], r.chunkOffsets[tier][read.end])
			totalDiskTime.Add(int64(time.Since(startTime)))
			slots <- struct{}{}
			for number := read.first; number < read.end && err == nil; number++ {
				size := r.index.chunkSizes[tier][number]
				err = visit(number, sealed[:size], space.output)
				sealed = sealed[size:]
			}
			<-slots
			if err != nil {
				return err
			}
		}
		return nil
	}
	workerCount = max(min(workerCount, len(reads)), 1)
	var workers errgroup.Group
	for range workerCount - 1 {
		workers.Go(runWorker)
	}
	err = runWorker()
	if workerError := workers.Wait(); workerError != nil {
		err = workerError
	}
	return time.Duration(totalDiskTime.Load() / int64(workerCount)), err
}

// LoadTier decodes every page of a tier on up to workerCount goroutines, which call store for
// each run of consecutive pages. diskTime is the mean time for which they waited for reads.
func (r *Reader) LoadTier(tier Tier, workerCount int, store func(offset int64, content []byte) error) (diskTime time.Duration, err error) {
	if tier != Hot || r.base == nil {
		return r.loadOwnPages(tier, workerCount, store)
	}
	var baseLoad errgroup.Group
	var baseDiskTime time.Duration
	baseLoad.Go(func() (err error) {
		baseDiskTime, err = r.loadHotBasePages(workerCount, store)
		return err
	})
	diskTime, err = r.loadOwnPages(tier, (workerCount+1)/2, store)
	err = cmp.Or(err, baseLoad.Wait())
	return max(diskTime, baseDiskTime), err
}

// loadHotBasePages stores each Hot page of the base at every position that refers to it.
func (r *Reader) loadHotBasePages(workerCount int, store func(offset int64, content []byte) error) (diskTime time.Duration, err error) {
	const bucketPageCount = 64
	extentsByBucket := map[uint32][]extent{}
	for _, run := range r.index.extents {
		for bucket := run.firstSlot / bucketPageCount; run.tier == hotInBase && bucket*bucketPageCount < run.firstSlot+run.pageCount; bucket++ {
			extentsByBucket[bucket] = append(extentsByBucket[bucket], run)
		}
	}
	if len(extentsByBucket) == 0 {
		return 0, nil
	}
	return r.base.loadOwnPages(Hot, workerCount, func(offset int64, content []byte) (err error) {
		firstPage, endPage := uint32(offset/PageSize), uint32((offset+int64(len(content)))/PageSize)
		for bucket := firstPage / bucketPageCount; bucket*bucketPageCount < endPage; bucket++ {
			for _, run := range extentsByBucket[bucket] {
				start := max(firstPage, run.firstSlot, bucket*bucketPageCount)
				end := min(endPage, run.firstSlot+run.pageCount, (bucket+1)*bucketPageCount)
				if start < end && err == nil {
					err = store(int64(run.firstPage+start-run.firstSlot)*PageSize, content[(start-firstPage)*PageSize:(end-firstPage)*PageSize])
				}
			}
		}
		return err
	})
}

func (r *Reader) loadOwnPages(tier Tier, workerCount int, store func(offset int64, content []byte) error) (diskTime time.Duration, err error) {
	pageBySlot := r.listExtentPages(tier)
	return r.visitChunks(tier, workerCount, decoderSlots, func(chunkNumber uint32, sealed, output []byte) error {
		plain, err := r.decodeChunk(tier, chunkNumber, sealed, output)
		pages := pageBySlot[chunkNumber*tier.getChunkPageCount():][:len(plain)/PageSize]
		for len(pages) > 0 && err == nil {
			count := 1
			for count < len(pages) && pages[count] == pages[count-1]+1 {
				count++
			}
			err = store(int64(pages[0])*PageSize, plain[:count*PageSize])
			pages, plain = pages[count:], plain[count*PageSize:]
		}
		return err
	})
}

// LoadAll is LoadTier for all tiers and for the pages that are in the base.
func (r *Reader) LoadAll(workerCount int, store func(offset int64, content []byte) error) (diskTime time.Duration, err error) {
	for tier := range tierCount {
		tierDiskTime, err := r.LoadTier(tier, workerCount, store)
		if diskTime += tierDiskTime; err != nil {
			return diskTime, err
		}
	}
	const stepPageCount = 64
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for _, run := range r.index.extents {
		for done := uint32(0); run.tier == inBase && done < run.pageCount; done += stepPageCount {
			firstPage, pageCount := run.firstPage+done, min(stepPageCount, run.pageCount-done)
			workers.Go(func() error {
				r.StartReadahead(firstPage, pageCount)
				content := make([]byte, pageCount*PageSize)
				if _, err := r.ReadAt(content, int64(firstPage)*PageSize); err != nil {
					return err
				}
				return store(int64(firstPage)*PageSize, content)
			})
		}
	}
	return diskTime, workers.Wait()
}

// Verify authenticates every chunk of the file and of its base, and bypasses the page cache.
func (r *Reader) Verify() error {
	for tier := range tierCount {
		if _, err := r.visitChunks(tier, 1, make(chan struct{}, 1), func(chunkNumber uint32, sealed, _ []byte) error {
			background.Yield()
			_, err := r.decryptChunk(tier, chunkNumber, sealed)
			return err
		}); err != nil {
			return err
		}
	}
	if r.base != nil {
		return r.base.Verify()
	}
	return nil
}
