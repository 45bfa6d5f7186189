package pagefile

import (
	"cmp"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/lab"
	"cirrus.example/cirrus/internal/util/background"
)

// decoderSlots is a semaphore for the goroutines of all loads that are not waiting for the disk.
// More than one for each CPU would only compete with the event loops.
var decoderSlots = make(chan struct{}, runtime.NumCPU())

// StoreFunc receives the content of consecutive logical pages. It is called concurrently.
type StoreFunc func(offset int64, content []byte) error

// readJob is one read of a stored file.
type readJob struct {
	file *Reader
	tier Tier
	// extents are sorted by their slots in file, and each is within one chunk.
	extents []extent
}

func (x extent) getChunkNumber() uint32 { return x.firstSlot / x.tier.getChunkPageCount() }

// listJobs returns the reads, of at most maxReadSize, for the extents of a tier, which may be hotInBase.
func (r *Reader) listJobs(tier Tier) (jobs []readJob) {
	var maxPageCount uint32 = 128 // keeps the work of a read bounded if its pages compress well
	if lab.Has("job64") {
		maxPageCount = 64
	} // LAB
	maxReadSize := int64(192<<10)
	if lab.Has("job256") { maxPageCount, maxReadSize = 256, 448<<10 }
	file := r
	var parts []extent
	for _, run := range r.index.extents {
		if run.tier != tier {
			continue
		}
		if tier == hotInBase {
			file = r.base
			run.tier, run.firstSlot, _ = file.index.findPage(run.firstSlot)
		}
		for chunkSize := run.tier.getChunkPageCount(); run.pageCount > 0; {
			count := min(run.pageCount, chunkSize-run.firstSlot%chunkSize)
			parts = append(parts, extent{run.firstPage, count, run.tier, run.firstSlot})
			run = extent{run.firstPage + count, run.pageCount - count, run.tier, run.firstSlot + count}
		}
	}
	slices.SortFunc(parts, func(first, second extent) int { return cmp.Compare(first.firstSlot, second.firstSlot) })
	for len(parts) > 0 {
		storedTier, firstChunk := parts[0].tier, parts[0].getChunkNumber()
		offsets := file.chunkOffsets[storedTier]
		count := sort.Search(len(parts), func(index int) bool {
			end := parts[index].getChunkNumber() + 1
			return offsets[end]-offsets[firstChunk] > maxReadSize || (end-firstChunk)*storedTier.getChunkPageCount() > maxPageCount
		})
		jobs, parts = append(jobs, readJob{file, storedTier, parts[:count]}), parts[count:]
	}
	return jobs
}

// readChunks returns a function that returns the sealed content of each chunk of the job.
func (j *readJob) readChunks(buffer []byte) (getChunk func(number uint32) []byte, err error) {
	offsets := j.file.chunkOffsets[j.tier]
	start := offsets[j.extents[0].getChunkNumber()]
	sealed, err := j.file.readAligned(buffer, start, offsets[j.extents[len(j.extents)-1].getChunkNumber()+1])
	return func(number uint32) []byte { return sealed[offsets[number]-start : offsets[number+1]-start] }, err
}

func (j *readJob) startsChunk(index int) bool {
	return index == 0 || j.extents[index].getChunkNumber() != j.extents[index-1].getChunkNumber()
}

func (j *readJob) loadPages(space *workspace, store StoreFunc) (diskTime time.Duration, err error) {
	startTime := time.Now()
	getChunk, err := j.readChunks(space.input)
	diskTime = time.Since(startTime)
if !lab.Has("noslots") {
	decoderSlots <- struct{}{}
	defer func() { <-decoderSlots }()
}
	var plain []byte
	for index, run := range j.extents {
		if err == nil && j.startsChunk(index) {
			plain, err = j.file.decodeChunk(j.tier, run.getChunkNumber(), getChunk(run.getChunkNumber()), space.output)
		}
		if err != nil {
			break
		}
		err = store(int64(run.firstPage)*PageSize, plain[run.firstSlot%j.tier.getChunkPageCount()*PageSize:][:run.pageCount*PageSize])
	}
	return diskTime, err
}

// load is the state of the workers that decode a list of jobs in order.
type load struct {
	ownJobs []readJob // begins with the Startup tier
	// listBaseJobs waits for the base's index, so it is called only after ownJobs have started.
	listBaseJobs func() ([]readJob, error)
	store        StoreFunc
	onTierLoaded func(Tier)

	startedCount, totalDiskTime atomic.Int64
	remainingCounts             [tierCount]atomic.Int64 // of ownJobs
}

func (l *load) runWorker() error {
	space := acquireWorkspace()
	defer space.release()
	for {
		jobs, index := l.ownJobs, int(l.startedCount.Add(1))-1
		isOwn := index < len(jobs)
		if !isOwn {
			baseJobs, err := l.listBaseJobs()
			if jobs, index = baseJobs, index-len(jobs); index >= len(jobs) {
				return err
			}
		}
		diskTime, err := jobs[index].loadPages(space, l.store)
		if err != nil {
			return err
		}
		l.totalDiskTime.Add(int64(diskTime))
		if tier := jobs[index].tier; isOwn && tier > Hot && l.remainingCounts[tier].Add(-1) == 0 {
			l.onTierLoaded(tier)
		}
	}
}

// loadTiers loads all tiers from Startup down to lastTier on workerCount goroutines, of which the caller's is one.
func (r *Reader) loadTiers(lastTier Tier, workerCount int, store StoreFunc, onTierLoaded func(Tier)) (diskTime time.Duration, err error) {
	l := &load{store: store, onTierLoaded: onTierLoaded}
	for tier := lastTier; tier < tierCount; tier++ {
		jobs := r.listJobs(tier)
		l.remainingCounts[tier].Store(int64(len(jobs)))
		l.ownJobs = append(jobs, l.ownJobs...)
	}
	l.listBaseJobs = sync.OnceValues(func() ([]readJob, error) {
		if err := r.waitForBase(); err != nil {
			return nil, err
		}
		return r.listJobs(hotInBase), nil
	})
	if r.index.basePath == "" {
		workerCount = max(min(workerCount, len(l.ownJobs)), 1)
	}
	var workers errgroup.Group
	for range workerCount - 1 {
		workers.Go(l.runWorker)
	}
	err = l.runWorker()
	err = cmp.Or(workers.Wait(), err)
	return time.Duration(l.totalDiskTime.Load() / int64(workerCount)), err
}

// LoadWorkingSet decodes all but the Cold pages on up to workerCount goroutines. It calls onTierLoaded after the last
// Startup page and after the last Written page. diskTime is the mean time for which the goroutines waited for reads.
func (r *Reader) LoadWorkingSet(workerCount int, store StoreFunc, onTierLoaded func(Tier)) (diskTime time.Duration, err error) {
	return r.loadTiers(Hot, workerCount, store, onTierLoaded)
}

// LoadAll is LoadWorkingSet for all pages, including those in the bases.
func (r *Reader) LoadAll(workerCount int, store StoreFunc) (diskTime time.Duration, err error) {
	if diskTime, err = r.loadTiers(Cold, workerCount, store, func(Tier) {}); err != nil {
		return diskTime, err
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
	space := acquireWorkspace()
	defer space.release()
	for tier := range tierCount {
		for _, job := range r.listJobs(tier) {
			getChunk, err := job.readChunks(space.input)
			for index, run := range job.extents {
				if err == nil && job.startsChunk(index) {
					background.Yield()
					_, err = r.decryptChunk(tier, run.getChunkNumber(), getChunk(run.getChunkNumber()))
				}
			}
			if err != nil {
				return err
			}
		}
	}
	if r.base != nil {
		return r.base.Verify()
	}
	return nil
}
