package provision

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/artifactcheck"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// failingBuildDriver returns buildError from each build until isRepaired is set.
type failingBuildDriver struct {
	driver.Driver
	buildError error
	isRepaired atomic.Bool
}

func (d *failingBuildDriver) BuildSnapshot(ctx context.Context, spec driver.BuildSpec) error {
	if !d.isRepaired.Load() {
		return d.buildError
	}
	return d.Driver.BuildSnapshot(ctx, spec)
}

func TestSnapshotStaysPendingOnlyAfterAFailureOfThePlatform(t *testing.T) {
	for name, scenario := range map[string]struct {
		buildError                      error
		isArtifactLost, expectedPending bool
	}{
		"full disk":     {buildError: syscall.ENOSPC, expectedPending: true},
		"failing app":   {buildError: &driver.BuildError{Cause: errors.New("exit status 1")}},
		"lost artifact": {isArtifactLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			cluster.areControllersDown.Store(scenario.isArtifactLost)
			provisioner := cluster.addHost("a", &fakedriver.Driver{})
			failing := &failingBuildDriver{Driver: provisioner.config.Driver, buildError: scenario.buildError}
			provisioner.config.Driver = failing
			waitForRetryCount := func(expected int) {
				require.Eventually(t, func() bool {
					queue := &provisioner.prefetchQueue
					queue.mutex.Lock()
					defer queue.mutex.Unlock()
					return queue.workerCount == 0 && len(queue.retries) == expected
				}, time.Minute, time.Millisecond)
			}
			provisioner.enqueuePrefetch("web")
			waitForRetryCount(1)
			if scenario.expectedPending {
				require.True(t, provisioner.HasPendingSnapshots())
				failing.isRepaired.Store(true)
				provisioner.enqueuePrefetch("web")
				waitForRetryCount(0)
			}
			require.Eventually(t, func() bool { return !provisioner.HasPendingSnapshots() }, time.Minute, time.Millisecond)
		})
	}
}

func TestRebuildThatNeverHasMemoryDoesNotStayPending(t *testing.T) {
	const attemptCount = 12 // reaches maxPrefetchBackoff
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
	provisioner.config.Driver = &failingBuildDriver{Driver: provisioner.config.Driver, buildError: driver.ErrNoCapacity}
	for range attemptCount {
		isSnapshotPending, err := provisioner.prefetchService("web")
		require.ErrorIs(t, err, driver.ErrNoCapacity)
		provisioner.scheduleRetry("web", isSnapshotPending, err)
	}
	var violation error
	if provisioner.HasPendingSnapshots() {
		violation = errors.New("the snapshot is still pending at the maximum back-off")
	}
	knownbug.Expect(t, "an upgraded host that lacks the memory for one rebuild never finishes replacing its snapshots", violation)
}

func TestRetryOfAFailingAppIsNotPending(t *testing.T) {
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
	provisioner.prefetchQueue.workerCount = prefetchWorkerCount // No worker starts, so the service stays queued.
	provisioner.enqueuePrefetch("web")
	require.True(t, provisioner.HasPendingSnapshots())
	provisioner.scheduleRetry("web", false, &driver.BuildError{Cause: errors.New("exit status 1")})
	provisioner.enqueuePrefetch("web")
	require.False(t, provisioner.HasPendingSnapshots())
}

func TestJoiningReplicaReportsAFullDiskUntilItsCopySucceeds(t *testing.T) {
	provisioner := newTestCluster(t).addHost("c", &fakedriver.Driver{})
	failing := &failingBuildDriver{Driver: provisioner.config.Driver, buildError: syscall.ENOSPC}
	provisioner.config.Driver = failing
	require.False(t, provisioner.LacksDiskSpace())
	var loop sync.WaitGroup
	t.Cleanup(loop.Wait)
	loop.Go(func() { provisioner.Run(t.Context(), func(...uint32) {}) })
	require.Eventually(t, provisioner.LacksDiskSpace, time.Minute, time.Millisecond)
	failing.isRepaired.Store(true)
	provisioner.HandleCatalogChange(nil)
	require.Eventually(t, func() bool { return !provisioner.LacksDiskSpace() }, time.Minute, time.Millisecond)
}

func TestSnapshotOfAnArtifactWithALostManifestIsNotPending(t *testing.T) {
	for code, expectedPending := range map[connect.Code]bool{connect.CodeNotFound: false, connect.CodeUnavailable: true} {
		provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
		// Like the first release, this stores no manifest.
		require.NoError(t, provisioner.PrefetchArtifact(t.Context(), "web", testRequest.ArtifactDigest))
		provisioner.config.Checker = artifactcheck.New(t.Context(), artifactcheck.Config{
			Artifacts: provisioner.config.Artifacts, ManifestDirectory: t.TempDir(), ChecksumDirectory: t.TempDir(),
			FetchBlob: func(context.Context, string, string) ([]byte, error) { return nil, connect.NewError(code, nil) },
		})
		isPending, err := provisioner.prefetchService("web")
		require.ErrorContains(t, err, "manifest")
		require.Equal(t, expectedPending, isPending, code)
	}
}

// blockingBuildDriver ends no build before ctx.
type blockingBuildDriver struct {
	driver.Driver
	ctx context.Context
}

func (d blockingBuildDriver) BuildSnapshot(context.Context, driver.BuildSpec) error {
	<-d.ctx.Done()
	return d.ctx.Err()
}

func TestSlowCopyAfterAFullDiskIsNotReportedAsAFullDisk(t *testing.T) {
	provisioner := newTestCluster(t).addHost("c", &fakedriver.Driver{})
	failing := &failingBuildDriver{Driver: blockingBuildDriver{provisioner.config.Driver, t.Context()}, buildError: syscall.ENOSPC}
	provisioner.config.Driver = failing
	var loop sync.WaitGroup
	t.Cleanup(loop.Wait)
	loop.Go(func() { provisioner.Run(t.Context(), func(...uint32) {}) })
	require.Eventually(t, provisioner.LacksDiskSpace, time.Minute, time.Millisecond)
	failing.isRepaired.Store(true)
	provisioner.HandleCatalogChange(nil)
	require.Eventually(t, func() bool { return !provisioner.LacksDiskSpace() }, time.Minute, time.Millisecond)
}

func TestFailedRebuildIsListedUntilTheSnapshotExists(t *testing.T) {
	provisioner := newTestCluster(t).addHost("c", &fakedriver.Driver{})
	failing := &failingBuildDriver{Driver: provisioner.config.Driver, buildError: errDatabaseDown}
	provisioner.config.Driver = failing
	require.NoError(t, provisioner.prepareShard([]string{"web"}))
	requireMissingServices(t, provisioner, []string{"web"}, nil)
	failing.isRepaired.Store(true)
	require.NoError(t, provisioner.buildSnapshot(testRequest))
	requireMissingServices(t, provisioner, nil, nil)
}

func requireMissingServices(t *testing.T, provisioner *Provisioner, expectedFailedKeys, expectedUncopiedKeys []string) {
	t.Helper()
	failedKeys, uncopiedKeys := provisioner.ListMissingServices()
	require.Equal(t, expectedFailedKeys, failedKeys)
	require.Equal(t, expectedUncopiedKeys, uncopiedKeys)
}

func TestFailedRebuildOfADeletedServiceIsNotListed(t *testing.T) {
	provisioner := newTestCluster(t).addHost("c", &fakedriver.Driver{})
	provisioner.config.Driver = &failingBuildDriver{Driver: provisioner.config.Driver, buildError: errDatabaseDown}
	require.NoError(t, provisioner.prepareShard([]string{"web"}))
	requireMissingServices(t, provisioner, []string{"web"}, nil)
	provisioner.config.Catalog.Apply(&clusterclient.Update{Services: []*clusterv1.ServiceRecord{{Key: "web", Deleted: true}}})
	requireMissingServices(t, provisioner, nil, nil)
}

func TestServiceIsListedAsUncopiedWhileTheDiskIsFull(t *testing.T) {
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
	failing := &failingBuildDriver{Driver: provisioner.config.Driver, buildError: syscall.ENOSPC}
	provisioner.config.Driver = failing
	provisioner.enqueuePrefetch("web")
	requireMissingServices(t, provisioner, nil, []string{"web"})
	require.Eventually(t, func() bool { return !provisioner.HasPendingFirstAttempts() }, time.Minute, time.Millisecond)
	requireMissingServices(t, provisioner, nil, []string{"web"})
	failing.isRepaired.Store(true)
	require.Eventually(t, func() bool { return !provisioner.HasPendingSnapshots() }, time.Minute, time.Millisecond)
	requireMissingServices(t, provisioner, nil, nil)
}

func TestQueuedDeployIsListedAsUncopiedAfterAnEarlierAttemptSucceeds(t *testing.T) {
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
	provisioner.prefetchQueue.workerCount = prefetchWorkerCount // The test acts as the worker.
	provisioner.enqueuePrefetch("web")
	serviceKey := provisioner.prefetchQueue.takeNext()
	provisioner.enqueuePrefetch("web")
	provisioner.scheduleRetry(serviceKey, false, nil)
	requireMissingServices(t, provisioner, nil, []string{"web"})
}
