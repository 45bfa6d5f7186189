package blobdisk

import (
	"crypto/rand"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/model/artifact"
)

// BenchmarkBurstOfReads reads one blob for many hosts at once. Run it with -benchtime 1x.
func BenchmarkBurstOfReads(b *testing.B) {
	disk, err := Open(b.TempDir(), 0)
	require.NoError(b, err)
	content := make([]byte, 4<<20)
	_, _ = rand.Read(content)
	for index := range content {
		content[index] &= 15 // compresses to half, like an executable
	}
	digest := artifact.ComputeDigest(content)
	require.NoError(b, disk.Put("default", digest, artifact.EncodeBlob(content)))
	for b.Loop() {
		var readers errgroup.Group
		for range 1000 {
			readers.Go(func() error {
				_, _, err := disk.Get("default", digest)
				return err
			})
		}
		require.NoError(b, readers.Wait())
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys>>20), "peak-heap-MiB")
}
