package provision

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/fakedriver"
)

type controllersWithoutBlobs struct{ Controllers }

func (controllersWithoutBlobs) FetchArtifact(context.Context, string, string, string, string) ([]string, error) {
	return nil, connect.NewError(connect.CodeNotFound, errors.New("no reachable controller has the blob"))
}

func TestJoinSkipsARevisionOnlyIfNoNodeHasIt(t *testing.T) {
	for _, sourceClass := range []string{"", "other"} {
		cluster := newTestCluster(t)
		cluster.addHost("a", &fakedriver.Driver{})
		joining := cluster.addHost("c", &fakedriver.Driver{})
		joining.config.Controllers = controllersWithoutBlobs{cluster}
		isPrepared := func() bool { return joining.prepareShard([]string{"web"}) == nil }
		require.False(t, isPrepared(), "replica b is down, and may have the files")

		source := cluster.addHost("b", &fakedriver.Driver{Class: sourceClass})
		if sourceClass == "" {
			require.Eventually(t, isPrepared, time.Minute, time.Millisecond)
		}
		acquireAndRelease(t, source)
		require.False(t, isPrepared(), "replica b of class %q can serve the revision", sourceClass)
	}
}

func TestJoiningReplicaReportsACopyThatALostBlobBlocks(t *testing.T) {
	cluster := newTestCluster(t)
	acquireAndRelease(t, cluster.addHost("a", &fakedriver.Driver{}))
	joining := cluster.addHost("c", &fakedriver.Driver{})
	joining.config.Controllers = controllersWithoutBlobs{cluster}
	var loop sync.WaitGroup
	t.Cleanup(loop.Wait)
	loop.Go(func() {
		joining.Run(t.Context(), func(...uint32) { t.Error("host c confirmed a shard without its files") })
	})
	require.Eventually(t, joining.LacksDiskSpace, time.Minute, time.Millisecond)
}
