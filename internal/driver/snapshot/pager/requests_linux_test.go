package pager

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBlockedReadsDoNotBlockAnotherImage(t *testing.T) {
	t.Parallel()
	delayedSource, delayedContent := writeImage(t, 1)
	otherSource, otherContent := writeImage(t, 2)
	p, kill := startPager(t, true), func() { t.Error("the instance was killed") }
	delayed, pages := openMemory(t, p, delayedSource, kill), listSparsePages(0)
	resume := delayed.DelayReads()
	defer resume()
	// The kernel queues these requests before those of the other image, and each occupies a reader.
	require.Greater(t, len(pages), maxIdleReaderCount)
	for _, page := range pages {
		require.NoError(t, unix.Fadvise(delayed.Descriptor(), int64(page*pageSize), pageSize, unix.FADV_WILLNEED))
	}

	checkPages(t, openMemory(t, p, otherSource, kill), otherContent, pages)
	require.Zero(t, delayed.ReadStatistics().MissCount)
	resume()
	checkPages(t, delayed, delayedContent, pages)
}
