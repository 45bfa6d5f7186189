//go:build linux

package process

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestStartingInstancesAreChargedTheirFootprint(t *testing.T) {
	t.Parallel()
	const script = `import http.server; ballast = b"x" * (64 << 20); http.server.HTTPServer(("", 8080), http.server.SimpleHTTPRequestHandler).serve_forever()`
	for _, mode := range []driver.StartMode{driver.StartClone, driver.StartBoot} {
		d := startDriver(t, Config{})
		var wakeDuration time.Duration
		spec := buildSnapshot(t, d, driver.BuildSpec{
			Command: []string{"python3", "-c", script}, StartMode: mode, OnWakeMeasured: func(measured time.Duration) { wakeDuration = measured },
		})
		require.Positive(t, wakeDuration)
		footprintBytes := spec.Snapshot.(*snapshot).manifest.FootprintBytes
		require.InDelta(t, 80<<20, footprintBytes, 16<<20)

		d.capacity.mutex.Lock()
		d.capacity.reservedBytes += d.capacity.memory.TotalBytes // as if other instances were starting
		d.capacity.mutex.Unlock()
		_, err := d.Restore(t.Context(), spec)
		require.ErrorIs(t, err, driver.ErrNoCapacity)
	}
}

func TestReservationsOutlastSamplesOfTheMemory(t *testing.T) {
	t.Parallel()
	monitor := &capacityMonitor{readBytes: func() (int64, int64) { return 1 << 30, minimumMemoryReserve + 150<<20 }}
	reservation, err := monitor.reserveMemory(100 << 20)
	require.NoError(t, err)
	time.Sleep(2 * minSampleAge)
	_, err = monitor.reserveMemory(100 << 20)
	require.ErrorContains(t, err, "the app needs 100 MiB, and 50 MiB are available")
	reservation.releaseMemory()
	time.Sleep(2 * minSampleAge)
	_, err = monitor.reserveMemory(100 << 20)
	require.NoError(t, err)
}

func TestChangedSystemFileOutdatesOnlyClones(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "share", "zoneinfo")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
	d := startDriver(t, Config{})
	clone, boot := buildSnapshot(t, d, driver.BuildSpec{}), buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartBoot})
	scanner := &Driver{poolConfig: d.poolConfig}
	scanner.poolConfig.BindPaths = []string{directory}
	require.False(t, scanner.IsOutdated(clone.Snapshot))

	require.NoError(t, os.WriteFile(path, []byte("new"), 0o644))
	require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
	require.True(t, scanner.IsOutdated(clone.Snapshot))
	require.False(t, scanner.IsOutdated(boot.Snapshot))
	require.False(t, scanner.IsOutdated(buildSnapshot(t, d, driver.BuildSpec{}).Snapshot))
}
