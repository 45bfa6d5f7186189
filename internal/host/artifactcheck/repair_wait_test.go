package artifactcheck

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// delayDownloads makes each download of a later Checker take delay, whatever its context.
func (f *fixture) delayDownloads(delay time.Duration) {
	f.config.FetchBlob = func(ctx context.Context, _, digest string) ([]byte, error) {
		time.Sleep(delay)
		return f.fetchBlob(ctx, digest)
	}
}

func TestReadOfAnIntactFileOutlastsASlowCheck(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.Remove(filepath.Join(f.config.ChecksumDirectory, f.key)))
	require.NoError(t, os.Remove(filepath.Join(f.config.ManifestDirectory, f.key)))
	f.delayDownloads(time.Minute) // The manifest's download stands for a slow disk, which the fake clock cannot delay.
	synctest.Test(t, func(t *testing.T) { require.NoError(t, f.readArtifact(t, New(t.Context(), f.config))) })
}

func TestReadsThatWaitForARepairAreBounded(t *testing.T) {
	const readCount = 4 * driver.MaxWaitingReads
	for downloadDuration, isRepairedInTime := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		f := newFixture(t)
		require.NoError(t, os.Remove(f.directory+"/file"))
		f.delayDownloads(downloadDuration)
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(downloadDuration)
			c, results := New(t.Context(), f.config), make(chan error, readCount)
			for range readCount {
				go func() { results <- c.ReadAt(f.directory, "file", make([]byte, 1), 0) }()
			}
			synctest.Wait()
			require.Equal(t, driver.MaxWaitingReads, readCount-len(results))
			err := c.ReadAt(f.directory, "file", make([]byte, 1), 0)
			require.Equal(t, isRepairedInTime, err == nil, err)
		})
	}
}
