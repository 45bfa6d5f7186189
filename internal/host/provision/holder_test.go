package provision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/fakedriver"
)

func TestSnapshotOfASpreadDoesNotWaitForItsArtifact(t *testing.T) {
	cluster, holderDriver := newTestCluster(t), &fakedriver.Driver{}
	acquireAndRelease(t, cluster.addHost("a", &fakedriver.Driver{}))
	holder := cluster.addHost("holder", holderDriver)
	cluster.areControllersDown.Store(true)
	cluster.baseDirectories.Clear()
	holder.PrefetchForSpread("web")
	// The background download must have begun, or it could outlive the test's directories.
	require.Eventually(t, func() bool {
		_, hasBegun := cluster.baseDirectories.Load(formatArtifactKey("web", testRequest.ArtifactDigest))
		return hasBegun
	}, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return holder.verifySnapshot(testRequest.SnapshotKey) == nil }, time.Minute, time.Millisecond)
	_, err := holder.waitForSnapshot(t.Context(), testRequest) // The download continues after its file has appeared.
	require.NoError(t, err)

	cluster.areControllersDown.Store(false)
	require.Eventually(t, func() bool { return holder.PrefetchArtifact(t.Context(), "web", testRequest.ArtifactDigest) == nil }, time.Minute, time.Millisecond)
	acquireAndRelease(t, holder)
	require.Zero(t, holderDriver.BuildCount.Load())
}
