package provision

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/fakedriver"
)

var errDatabaseDown = &driver.BuildError{Cause: errors.New("the database is down")}

// addHosts returns the three replicas and a host that is none.
func (c *testCluster) addHosts(fake *fakedriver.Driver) []*Provisioner {
	return []*Provisioner{c.addHost("a", fake), c.addHost("b", fake), c.addHost("c", fake), c.addHost("holder", fake)}
}

func TestLostSnapshotIsRebuiltByOneReplica(t *testing.T) {
	fake := &fakedriver.Driver{BeforeBuild: func(driver.BuildSpec) error {
		time.Sleep(200 * time.Millisecond) // lets the other hosts find no copy
		return nil
	}}
	var wakes sync.WaitGroup
	for _, host := range newTestCluster(t).addHosts(fake) {
		wakes.Go(func() { acquireAndRelease(t, host) })
	}
	wakes.Wait()
	require.EqualValues(t, 1, fake.BuildCount.Load())
}

func TestNextReplicaRebuildsIfTheFirstCannot(t *testing.T) {
	cluster, second, third := newTestCluster(t), &fakedriver.Driver{}, &fakedriver.Driver{}
	cluster.addHost("a", &fakedriver.Driver{BeforeBuild: func(driver.BuildSpec) error { return syscall.ENOSPC }})
	cluster.addHost("b", second)
	acquireAndRelease(t, cluster.addHost("c", third))
	require.EqualValues(t, 1, second.BuildCount.Load())
	require.Zero(t, third.BuildCount.Load())
}

func TestFailedRebuildIsNotRepeatedForEachWake(t *testing.T) {
	t.Parallel()
	var isDatabaseUp atomic.Bool
	fake := &fakedriver.Driver{BeforeBuild: func(driver.BuildSpec) error {
		if isDatabaseUp.Load() {
			return nil
		}
		return errDatabaseDown
	}}
	hosts, startTime := newTestCluster(t).addHosts(fake), time.Now()
	for index := range 40 {
		_, err := hosts[index%len(hosts)].Acquire(t.Context(), testRequest)
		require.ErrorContains(t, err, "the database is down")
	}
	require.LessOrEqual(t, int(fake.BuildCount.Load()), 1+int(time.Since(startTime)/minRebuildBackoff))

	isDatabaseUp.Store(true)
	require.Eventually(t, func() bool {
		_, err := hosts[2].prefetchService(testRequest.ServiceKey)
		return err == nil
	}, time.Minute, 50*time.Millisecond)
}

func TestRebuildBackoffDoublesUpToItsMaximum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failures rebuildFailures
		for _, expectedSeconds := range []time.Duration{2, 4, 8, 16, 30, 30} {
			failures.recordResult("key", "home", errDatabaseDown)
			time.Sleep(expectedSeconds*time.Second - time.Millisecond)
			require.ErrorIs(t, failures.checkBackoff("key", "home"), errDatabaseDown)
			time.Sleep(time.Millisecond)
			require.NoError(t, failures.checkBackoff("key", "home"))
		}
	})
}

func TestMoveOfTheHomeRepeatsAFailedRebuild(t *testing.T) {
	for _, isMovedDuringBuild := range []bool{false, true} {
		fake := &fakedriver.Driver{}
		provisioner := newTestCluster(t).addHost("a", fake)
		moveHome := func() {
			provisioner.config.Catalog.Apply(&clusterclient.Update{Shards: []*clusterv1.ShardRecord{{Replicas: []string{"a"}, Home: "a", StoreRevision: 2}}})
		}
		var hasFailed atomic.Bool
		fake.BeforeBuild = func(driver.BuildSpec) error {
			if hasFailed.Swap(true) {
				return nil
			}
			if isMovedDuringBuild {
				moveHome()
			}
			return errDatabaseDown
		}
		if !isMovedDuringBuild {
			_, err := provisioner.Acquire(t.Context(), testRequest)
			require.ErrorContains(t, err, "the database is down")
			moveHome()
		}
		_, err := provisioner.prefetchService(testRequest.ServiceKey)
		require.NoError(t, err, "isMovedDuringBuild %v", isMovedDuringBuild)
	}
}

func TestMoveOfTheHomeResetsTheRebuildBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failures rebuildFailures
		for range 5 {
			failures.recordResult("key", "previous", errDatabaseDown)
		}
		failures.recordResult("key", "home", errDatabaseDown)
		require.ErrorIs(t, failures.checkBackoff("key", "home"), errDatabaseDown)
		time.Sleep(minRebuildBackoff)
		require.NoError(t, failures.checkBackoff("key", "home"))
	})
}

func TestDrainAndStopOfAReplicaEndTheRebuildBackoff(t *testing.T) {
	cluster, fake := newTestCluster(t), &fakedriver.Driver{BeforeBuild: func(driver.BuildSpec) error { return errDatabaseDown }}
	provisioner := cluster.addHost("a", fake)
	for index, record := range []*clusterv1.NodeRecord{
		{State: clusterv1.NodeState_NODE_STATE_ACTIVE},
		{State: clusterv1.NodeState_NODE_STATE_ACTIVE, Draining: true},
		{State: clusterv1.NodeState_NODE_STATE_DEAD, Draining: true},
	} {
		cluster.nodes["b"] = record
		require.ErrorContains(t, provisioner.rebuildLocally(testRequest), "the database is down")
		require.EqualValues(t, index+1, fake.BuildCount.Load())
	}
}
