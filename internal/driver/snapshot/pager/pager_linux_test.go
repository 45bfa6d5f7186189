package pager

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

const (
	pageSize = pagefile.PageSize
	// A test image has Startup pages, then Hot pages, then Cold pages.
	firstHotPage, firstColdPage, testPageCount = 8, 256, 2048

	testTimeout, pollInterval = time.Minute, 5 * time.Millisecond
)

func startPager(t testing.TB, usesFUSE bool) *Pager {
	p := Start(Config{IsPrivileged: os.Geteuid() == 0, WatchedPID: os.Getpid(), DisablesFUSE: !usesFUSE})
	t.Cleanup(p.Close)
	if usesFUSE {
		skipWithoutFUSE(t)
		require.True(t, p.HasFUSE())
	}
	return p
}

func skipWithoutFUSE(t testing.TB) {
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("/dev/fuse: %v", err)
	}
}

// writeImage returns an incompressible image.
func writeImage(t testing.TB, seed byte) (source Source, content []byte) {
	directory := t.TempDir()
	source = Source{Path: filepath.Join(directory, "image"), Key: pagefile.Key{1}, WorkingSetPath: filepath.Join(directory, "set")}
	content = make([]byte, testPageCount*pageSize)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	writer, err := pagefile.Create(source.Path, source.Key)
	require.NoError(t, err)
	for _, part := range []struct {
		tier    pagefile.Tier
		endPage int
	}{{pagefile.Startup, firstHotPage}, {pagefile.Hot, firstColdPage}, {pagefile.Cold, testPageCount}} {
		writer.SetTier(part.tier)
		_, _ = writer.Write(content[writer.Offset() : part.endPage*pageSize])
	}
	require.NoError(t, writer.Finish(nil))
	reader, err := pagefile.Open(source.Path, source.Key)
	require.NoError(t, err)
	defer reader.Close()
	source.ID = reader.ID()
	return source, content
}

// openMemory returns when the working set is loaded.
func openMemory(t testing.TB, p *Pager, source Source, kill func()) *Memory {
	memory, err := p.Open(source, kill)
	require.NoError(t, err)
	t.Cleanup(memory.Close)
	<-memory.session.loaded
	require.NoError(t, memory.WaitForStartup())
	_, err = unix.Read(memory.GateDescriptor(), make([]byte, 8))
	require.NoError(t, err)
	return memory
}

// readPage does not map the file: see Memory.Descriptor.
func readPage(memory *Memory, page int) ([]byte, error) {
	content := make([]byte, pageSize)
	adviceError := unix.Fadvise(memory.Descriptor(), 0, 0, unix.FADV_RANDOM)
	_, err := unix.Pread(memory.Descriptor(), content, int64(page*pageSize))
	return content, errors.Join(adviceError, err)
}

func checkPages(t testing.TB, memory *Memory, content []byte, pages []int) {
	for _, page := range pages {
		actual, err := readPage(memory, page)
		assert.NoError(t, err)
		assert.True(t, bytes.Equal(content[page*pageSize:][:pageSize], actual), "page %d", page)
	}
}

// countMisses runs one wake that accesses pages, and returns when its working set is saved.
func countMisses(t *testing.T, source Source, content []byte, pages []int) int {
	p := startPager(t, true)
	defer p.Close()
	memory := openMemory(t, p, source, func() { t.Error("the instance was killed") })
	defer memory.Close()
	checkPages(t, memory, content, pages)
	return memory.ReadStatistics().MissCount
}

// listSparsePages returns one page of each region of Cold pages.
func listSparsePages(indexInRegion int) (pages []int) {
	for page := firstColdPage + indexInRegion; page < testPageCount; page += regionPageCount {
		pages = append(pages, page)
	}
	return pages
}

func TestConcurrentInstancesReadTheirOwnImages(t *testing.T) {
	t.Parallel()
	for _, usesFUSE := range []bool{false, true} {
		p := startPager(t, usesFUSE)
		var instances sync.WaitGroup
		for seed := range byte(3) {
			source, content := writeImage(t, seed)
			source.WorkingSetPath = ""
			for index := range uint64(3) {
				instances.Go(func() {
					memory := openMemory(t, p, source, func() { t.Error("the instance was killed") })
					defer memory.Close()
					checkPages(t, memory, content, rand.New(rand.NewPCG(index, 0)).Perm(testPageCount))
				})
			}
		}
		instances.Wait()
		require.Empty(t, p.sessions)
	}
}

func TestWorkingSetIsLearnedExactlyAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	source, content := writeImage(t, 1)
	first, second := listSparsePages(0), listSparsePages(1)
	require.Zero(t, countMisses(t, source, content, []int{0, firstHotPage, firstColdPage - 1}))
	require.NoFileExists(t, source.WorkingSetPath)
	require.Equal(t, len(first), countMisses(t, source, content, first))
	require.Equal(t, len(second), countMisses(t, source, content, slices.Concat(first, second)))
	require.Zero(t, countMisses(t, source, content, slices.Concat(first, second, []int{0, firstHotPage})))
}

func TestPagesAfterTheWakeAreNotLearned(t *testing.T) {
	t.Parallel()
	source, content := writeImage(t, 1)
	memory := openMemory(t, startPager(t, true), source, func() {})
	memory.EndWake()
	checkPages(t, memory, content, listSparsePages(0))
	require.Equal(t, firstColdPage, memory.session.getWorkingSet().Len())
}

func TestEagerPrefetchLearnsOnlyTheUsedPages(t *testing.T) {
	t.Parallel()
	source, content := writeImage(t, 1)
	source.Prefetch = PrefetchEagerly
	memory := openMemory(t, startPager(t, true), source, func() {})
	memory.session.mutex.Lock()
	memory.session.statistics.LoadTime = testTimeout // extends the wake
	memory.session.mutex.Unlock()
	checkPages(t, memory, content, []int{firstColdPage})
	require.Eventually(t, func() bool {
		return memory.session.getWorkingSet().Len() == firstColdPage+regionPageCount
	}, testTimeout, pollInterval)
	checkPages(t, memory, content, []int{firstColdPage + 9})
	require.Equal(t, 1, memory.ReadStatistics().MissCount)

	var used pagefile.PageSet
	used.Add(firstColdPage + 9)
	memory.ForgetUnusedPrefetches(used)
	require.Equal(t, firstColdPage+2, memory.session.getWorkingSet().Len())
}

func TestDamagedOrForeignWorkingSetIsNotUsed(t *testing.T) {
	t.Parallel()
	source, content := writeImage(t, 1)
	pages := listSparsePages(0)
	countMisses(t, source, content, pages)
	learned, err := os.ReadFile(source.WorkingSetPath)
	require.NoError(t, err)

	rebuilt, rebuiltContent := writeImage(t, 2)
	require.NoError(t, os.WriteFile(rebuilt.WorkingSetPath, learned, 0o600))
	require.Equal(t, len(pages), countMisses(t, rebuilt, rebuiltContent, pages))

	for _, offset := range []int{0, len(learned) / 2, len(learned) - 3*pageSize, len(learned) - 1} {
		damaged := slices.Clone(learned)
		damaged[offset] ^= 1
		require.NoError(t, os.WriteFile(source.WorkingSetPath, damaged, 0o600))
		countMisses(t, source, content, append(rand.New(rand.NewPCG(1, 0)).Perm(firstColdPage), pages...))
		require.Zero(t, countMisses(t, source, content, pages), "the set is learned again")
	}
}

func TestDamagedPageKillsInstancesBeforeTheAccessFails(t *testing.T) {
	t.Parallel()
	source, _ := writeImage(t, 1)
	p := startPager(t, true)
	var killCount atomic.Int32
	first := openMemory(t, p, source, sync.OnceFunc(func() { killCount.Add(1) }))
	second := openMemory(t, p, source, sync.OnceFunc(func() {
		killCount.Add(1)
		go first.Close()
	}))
	file, err := os.OpenFile(source.Path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteString("damage in the first Cold chunk")
	require.NoError(t, errors.Join(err, file.Close()))

	_, err = readPage(second, firstColdPage)
	require.ErrorIs(t, err, unix.EIO)
	require.EqualValues(t, 2, killCount.Load())
	require.ErrorIs(t, second.Err(), pagefile.ErrCorrupt)
}

func TestDamagedWorkingSetOfTheImageKeepsTheGateClosed(t *testing.T) {
	t.Parallel()
	source, _ := writeImage(t, 1)
	stored, err := os.ReadFile(source.Path)
	require.NoError(t, err)
	stored[len(stored)-firstColdPage*pageSize/2] ^= 1
	require.NoError(t, os.WriteFile(source.Path, stored, 0o600))
	for _, usesFUSE := range []bool{false, true} {
		killed := make(chan struct{})
		memory, err := startPager(t, usesFUSE).Open(source, sync.OnceFunc(func() { close(killed) }))
		require.NoError(t, err)
		<-killed
		require.ErrorIs(t, memory.Err(), pagefile.ErrCorrupt)
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(memory.GateDescriptor()), Events: unix.POLLIN}}, 0)
		require.LessOrEqual(t, readyCount, 0)
		memory.Close()
	}
}

func TestScanAfterTheWakeMissesFewPages(t *testing.T) {
	const pageCount = 25_000
	for name, pages := range map[string][]int{"random": rand.New(rand.NewPCG(1, 0)).Perm(pageCount), "sequential": slices.Sorted(slices.Values(rand.Perm(pageCount)))} {
		var policy prefetcher
		for _, page := range pages {
			if !policy.hasPrefetched(uint32(page)) {
				policy.recordMiss(uint32(page), false)
			}
		}
		require.Less(t, policy.lateMissCount, pageCount/100, name)
	}
}

func TestPrefetchWindowGrowsOnlyAfterManyMisses(t *testing.T) {
	for isWaking, scanMissCount := range map[bool]int{true: wakeScanMissCount, false: lateScanMissCount} {
		policy := prefetcher{policy: PrefetchEagerly}
		var decision prefetchDecision
		for count := 1; count <= scanMissCount+doublingMissCount*maxWindowShift; count++ {
			decision = policy.recordMiss(uint32(count)*regionPageCount<<maxWindowShift, isWaking)
			require.Equal(t, count == scanMissCount, decision.readsFile)
			require.Equal(t, count >= scanMissCount+doublingMissCount, len(decision.regions) > 1)
		}
		require.Len(t, decision.regions, 1<<maxWindowShift)
	}
}

func TestPrefetchWindowOfACPULimitedWakeGrowsLater(t *testing.T) {
	policy := prefetcher{policy: PrefetchEagerly, isCPULimited: true}
	for count := 1; count <= lateScanMissCount+doublingMissCount; count++ {
		decision := policy.recordMiss(uint32(count)*regionPageCount<<maxWindowShift, true)
		require.Equal(t, count == wakeScanMissCount, decision.readsFile)
		require.Len(t, decision.regions, 1+count/(lateScanMissCount+doublingMissCount))
	}
}

func TestOnlyUnfinishedWakesAreCounted(t *testing.T) {
	p := &Pager{sessions: map[Source]*session{}}
	for _, path := range []string{"waking", "ended", "expired"} {
		s := newSession(p, Source{Path: path})
		s.statistics.LoadTime = testTimeout // extends the wake
		p.sessions[s.source] = s
	}
	require.Equal(t, 3, p.countWakes())
	p.sessions[Source{Path: "ended"}].endWake()
	p.sessions[Source{Path: "expired"}].startTime = time.Now().Add(-testTimeout - maxWakeDuration)
	require.Equal(t, 1, p.countWakes())
}

func countCachedPages(t *testing.T, descriptor int) uint64 {
	var status unix.Cachestat_t
	err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &status, 0)
	if errors.Is(err, unix.ENOSYS) {
		t.Skip("cachestat needs Linux 6.5")
	}
	require.NoError(t, err)
	return status.Cache
}

func TestLastCloseFreesThePlaintext(t *testing.T) {
	t.Parallel()
	source, content := writeImage(t, 1)
	p := startPager(t, true)
	first, second := openMemory(t, p, source, func() {}), openMemory(t, p, source, func() {})
	checkPages(t, first, content, []int{firstColdPage})
	plain, err := unix.FcntlInt(uintptr(first.Descriptor()), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(plain)
	first.Close()
	require.EqualValues(t, firstColdPage+1, countCachedPages(t, plain))
	second.Close()
	require.Zero(t, countCachedPages(t, plain))
}

func TestAccessBeyondTheImageKillsItsInstances(t *testing.T) {
	t.Parallel()
	source, _ := writeImage(t, 1)
	var isKilled atomic.Bool
	memory := openMemory(t, startPager(t, true), source, func() { isKilled.Store(true) })
	_, err := unix.Pread(memory.Descriptor(), make([]byte, 1), 2*testPageCount*pageSize)
	require.ErrorIs(t, err, unix.EIO)
	require.True(t, isKilled.Load())
	require.NotErrorIs(t, memory.Err(), pagefile.ErrCorrupt)
}

func TestFUSEWorksInAUserNamespace(t *testing.T) {
	t.Parallel()
	skipWithoutFUSE(t)
	source, content := writeImage(t, 1)
	p := Start(Config{IsPrivileged: false, WatchedPID: os.Getpid()})
	t.Cleanup(p.Close)
	require.True(t, p.HasFUSE())
	checkPages(t, openMemory(t, p, source, func() {}), content, []int{0, firstHotPage, firstColdPage})
}

func TestStartupFailsIfTheBaseCannotBeOpened(t *testing.T) {
	t.Parallel()
	base, _ := writeImage(t, 0)
	reader, err := pagefile.Open(base.Path, base.Key)
	require.NoError(t, err)
	defer reader.Close()
	source := Source{Path: base.Path + ".delta", Key: pagefile.Key{2}}
	writer, err := pagefile.Create(source.Path, source.Key)
	require.NoError(t, err)
	writer.SetTier(pagefile.Startup)
	require.NoError(t, writer.CopyFrom(reader, 0, pageSize))
	writer.SetTier(pagefile.Cold)
	require.NoError(t, errors.Join(writer.ShareFrom(reader, &pagefile.Sharing{}, pageSize, reader.Size()-pageSize), writer.Finish(nil)))
	delta, err := pagefile.Open(source.Path, source.Key)
	require.NoError(t, err)
	source.ID = delta.ID()
	// The open of a FIFO waits for a writer, so the base fails after the startup pages are loaded.
	require.NoError(t, errors.Join(delta.Close(), os.Remove(base.Path), unix.Mkfifo(base.Path, 0o600)))

	memory, err := startPager(t, true).Open(source, func() {})
	require.NoError(t, err)
	defer memory.Close()
	results := make(chan error, 1)
	go func() { results <- memory.WaitForStartup() }()
	<-memory.session.startupLoaded
	assert.Never(t, func() bool { return len(results) > 0 }, 100*time.Millisecond, pollInterval)
	fifo, err := os.OpenFile(base.Path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { fifo.Close() })
	require.ErrorIs(t, <-results, pagefile.ErrCorrupt)
}
