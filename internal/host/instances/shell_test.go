package instances

import (
	"context"
	"errors"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/semaphore"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/host/snapshots"
	"cirrus.example/cirrus/internal/host/suspension"
	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/host/usage"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var testOwner = &forwarder.Owner{SessionID: 1, Router: session.Hello{Name: "router-7"}}

type fakeControllers struct{}

func (fakeControllers) FetchArtifact(context.Context, string, string, string, string) ([]string, error) {
	return nil, nil
}

func (fakeControllers) GetBootSpec(context.Context, string, uint64) (*hostv1.BootSpec, error) {
	return &hostv1.BootSpec{}, nil
}

type channelWaiter chan forwarder.Decision

func (w channelWaiter) Deliver(decision forwarder.Decision) { w <- decision }

// newTestShell returns the shell of the only host of a cluster.
func newTestShell(t testing.TB, fake *fakedriver.Driver) *Shell {
	dataKey, keyError := seal.NewKey(make([]byte, seal.KeySize))
	require.NoError(t, keyError)
	store, storeError := snapshots.Open(snapshots.Config{Directory: t.TempDir(), Verifier: fake, DataKey: dataKey})
	artifacts, artifactsError := dircache.Open(t.TempDir())
	logStore, logsError := logs.Open(t.TempDir())
	require.NoError(t, errors.Join(storeError, artifactsError, logsError))
	records, start := catalog.New("host"), time.Now()
	suspensions := suspension.New(suspension.Config{
		HostName: "host", Driver: fake, Catalog: records, ReadClock: func() time.Duration { return time.Since(start) },
		FindPromise: func(string) escrow.Promise { return escrow.Promise{} }, SendMessage: func(escrow.Envelope) {},
	})
	shell, err := New(Config{
		Core: core.NewDefaultConfig("host"), Driver: fake, Catalog: records, Logs: logStore, Usage: usage.NewMeter(nil),
		Provisioner: provision.New(t.Context(), provision.Config{
			Driver: fake, Snapshots: store, Artifacts: artifacts, Logs: logStore, Catalog: records, Controllers: fakeControllers{},
			FindNode: func(string) *clusterv1.NodeRecord { return nil },
		}),
		ReadClock:   func() time.Duration { return time.Since(start) },
		Suspensions: suspensions,
		Telemetry:   telemetry.Open(t.TempDir()).Recorder,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		shell.Close()
		suspensions.Close()
		logStore.Flush()
		require.Zero(t, fake.InstanceCount.Load())
	})
	shell.CallCore(func(core *core.Core, now time.Duration) {
		core.SetIncarnation(1, now)
		core.SetAdmissionDeadline(time.Hour)
	})
	shell.ApplyUpdate(&clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{ShardCount: 1},
		Nodes: []*clusterv1.NodeRecord{{
			StoreRevision: 1, Name: "host", Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, Incarnation: 1,
		}},
		Shards: []*clusterv1.ShardRecord{{StoreRevision: 2, Epoch: 2, Home: "host", Replicas: []string{"host"}}},
	})
	return shell
}

func deployService(shell *Shell, serviceKey string, idleTimeout time.Duration) {
	shell.ApplyUpdate(&clusterclient.Update{Services: []*clusterv1.ServiceRecord{{
		StoreRevision: 3, Generation: 3, CreateRevision: 3, CapVersion: 1, Key: serviceKey, MaxConcurrency: 1000,
		Revisions: []*clusterv1.RevisionRecord{{
			Revision: 1, SnapshotKey: strings.Repeat("5a", 32), ArtifactDigest: strings.Repeat("a7", 32), InstanceConcurrency: 100,
			IdleTimeoutNanos: int64(idleTimeout), DeadlineNanos: int64(time.Hour),
		}},
		Traffic: []*clusterv1.TrafficTarget{{Revision: 1, Percent: 100}},
	}}})
}

// acquireLease waits for the final decision.
func acquireLease(shell *Shell, serviceKey string) (forwarder.Lease, forwarder.Decision) {
	waiter := make(channelWaiter, 1)
	lease, decision := shell.Acquire(forwarder.Request{Acquire: session.Acquire{Service: serviceKey}, Owner: testOwner}, waiter)
	if decision.Endpoint == nil && decision.Rejection.Code == failure.None {
		decision = <-waiter
	}
	return lease, decision
}

func waitUntilEmpty(t *testing.T, shell *Shell) {
	require.Eventually(t, func() (isEmpty bool) {
		shell.CallCore(func(core *core.Core, _ time.Duration) {
			totals := core.GetTotals()
			isEmpty = len(shell.instances)+len(shell.waiters)+totals.InstanceCount+totals.LeaseCount+totals.WaiterCount == 0 && !shell.isMonitoringLoad
		})
		return isEmpty
	}, time.Minute, time.Millisecond)
}

func TestRequestsAroundTheIdleDeadlineAreAllLeased(t *testing.T) {
	shell := newTestShell(t, &fakedriver.Driver{})
	var clients sync.WaitGroup
	for index := range 20 {
		serviceKey := strconv.Itoa(index)
		deployService(shell, serviceKey, time.Millisecond)
		clients.Go(func() {
			for step := range 100 {
				lease, decision := acquireLease(shell, serviceKey)
				if !assert.NotNil(t, decision.Endpoint, decision.Rejection.Code) {
					return
				}
				lease.Release(forwarder.OutcomeCompleted, true)
				time.Sleep(time.Duration(step) * 20 * time.Microsecond)
			}
		})
	}
	clients.Wait()
	waitUntilEmpty(t, shell)
}

func TestLeaseIsListedWithItsRouterAndInstance(t *testing.T) {
	shell := newTestShell(t, &fakedriver.Driver{})
	deployService(shell, "web", time.Hour)
	_, cold := acquireLease(shell, "web")
	_, warm := acquireLease(shell, "web")
	require.Positive(t, cold.Leased.WakeDuration)
	require.Zero(t, warm.Leased.WakeDuration)
	require.Equal(t, time.Hour, warm.Deadline)
	listed := shell.ListLeases("web", 1)
	require.EqualValues(t, 2, listed.TotalCount)
	require.Len(t, listed.Leases, 1)
	require.Equal(t, "router-7", listed.Leases[0].Owner)
	require.Equal(t, cold.Leased.Instance, listed.Leases[0].InstanceId)
	require.WithinDuration(t, time.Now().Add(time.Hour), listed.Leases[0].Deadline.AsTime(), time.Minute)
}

func TestWaiterThatLeavesDoesNotCancelTheRestore(t *testing.T) {
	mayRestore := make(chan struct{})
	shell := newTestShell(t, &fakedriver.Driver{BeforeRestore: func(ctx context.Context, _ *fakedriver.Instance) error {
		<-mayRestore
		return ctx.Err()
	}})
	deployService(shell, "web", time.Hour)
	first, _ := shell.Acquire(forwarder.Request{Acquire: session.Acquire{Service: "web"}, Owner: testOwner}, nil)
	first.Release(forwarder.OutcomeCanceled, false)
	close(mayRestore)
	_, decision := acquireLease(shell, "web")
	require.Equal(t, shell.formatInstanceName(1), decision.Leased.Instance)
}

func TestFailedRestoreIsRefusedAndExplainedInTheLog(t *testing.T) {
	for expectedCode, cause := range map[failure.Code]error{failure.RestoreFailed: errors.New("mmap failed"), failure.NoCapacity: driver.ErrNoCapacity} {
		shell := newTestShell(t, &fakedriver.Driver{BeforeRestore: func(context.Context, *fakedriver.Instance) error { return cause }})
		deployService(shell, "web", time.Hour)
		_, decision := acquireLease(shell, "web")
		require.Equal(t, expectedCode, decision.Rejection.Code)
		entries, _, err := shell.config.Logs.Read("web")
		require.NoError(t, err)
		require.Contains(t, entries[0].Text, cause.Error())
		waitUntilEmpty(t, shell)
	}
}

func TestFullHostServesRunningInstancesAndRecovers(t *testing.T) {
	fake := &fakedriver.Driver{}
	shell := newTestShell(t, fake)
	deployService(shell, "awake", time.Hour)
	deployService(shell, "dormant", time.Hour)
	acquireLease(shell, "awake")
	fake.IsFull.Store(true)
	_, decision := acquireLease(shell, "dormant")
	require.Equal(t, failure.NoCapacity, decision.Rejection.Code)
	_, decision = acquireLease(shell, "awake")
	require.NotNil(t, decision.Endpoint)
	fake.IsFull.Store(false)
	require.Eventually(t, func() bool {
		_, decision := acquireLease(shell, "dormant")
		return decision.Endpoint != nil
	}, time.Minute, 10*time.Millisecond)
}

func TestSnapshotThatTheDriverRejectsIsRebuiltWithinTheWake(t *testing.T) {
	fake := &fakedriver.Driver{}
	fake.BeforeRestore = func(context.Context, *fakedriver.Instance) error {
		if fake.BuildCount.Load() == 1 {
			return driver.ErrCorruptSnapshot
		}
		return nil
	}
	shell := newTestShell(t, fake)
	deployService(shell, "web", time.Hour)
	_, decision := acquireLease(shell, "web")
	require.NotNil(t, decision.Endpoint)
}

func TestHungOverlappedRestoreIsKilledAndNotOverlappedAgain(t *testing.T) {
	instances := make(chan *fakedriver.Instance, 2)
	shell := newTestShell(t, &fakedriver.Driver{BeforeRestore: func(_ context.Context, instance *fakedriver.Instance) error {
		instance.IsHung = true
		instances <- instance
		return nil
	}})
	shell.config.Core.Gate.SlowRestoreTimeout = 10 * time.Millisecond
	deployService(shell, "web", time.Hour)
	request := forwarder.Request{Acquire: session.Acquire{Service: "web"}, Owner: testOwner}
	waiter := make(channelWaiter, 1)
	lease, _ := shell.Acquire(request, waiter)
	require.NotNil(t, (<-waiter).Endpoint, "the lease precedes the end of the restore")
	<-(<-instances).Exited()
	lease.Release(forwarder.OutcomeUnreachable, false)

	shell.Acquire(request, waiter)
	(<-instances).Exit(driver.ErrRestoreFailed)
	require.Equal(t, failure.RestoreFailed, (<-waiter).Rejection.Code)
	waitUntilEmpty(t, shell)
}

func TestTimeoutOfAnOverlappedRestoreDoesNotKillARunningApp(t *testing.T) {
	instances := make(chan *fakedriver.Instance, 1)
	shell := newTestShell(t, &fakedriver.Driver{BeforeRestore: func(_ context.Context, instance *fakedriver.Instance) error {
		instance.IsReportDelayed = true
		instances <- instance
		return nil
	}})
	shell.config.Core.Gate.SlowRestoreTimeout = 10 * time.Millisecond
	deployService(shell, "web", time.Hour)
	lease, first := acquireLease(shell, "web")
	defer lease.Release(forwarder.OutcomeCompleted, true)
	instance := <-instances
	select {
	case <-instance.Restored():
	case <-instance.Exited():
		t.Fatal("the instance was killed while it served a request")
	}
	lease, second := acquireLease(shell, "web")
	defer lease.Release(forwarder.OutcomeCompleted, true)
	require.Same(t, first.Endpoint, second.Endpoint)
}

func TestCanceledWakeStopsARunningAppWithSIGTERM(t *testing.T) {
	for _, isReportDelayed := range []bool{false, true} {
		instances, restoreErrors := make(chan *fakedriver.Instance, 1), make(chan error, 1)
		restoreErrors <- driver.ErrRestoreFailed // The next wake then waits until the app accepts a connection.
		close(restoreErrors)
		shell := newTestShell(t, &fakedriver.Driver{BeforeRestore: func(_ context.Context, instance *fakedriver.Instance) error {
			err := <-restoreErrors
			if err == nil {
				instance.QueuedCount, instance.IsReportDelayed = 1, isReportDelayed
				instances <- instance
			}
			return err
		}})
		deployService(shell, "web", time.Hour)
		require.Eventually(t, func() bool {
			shell.Acquire(forwarder.Request{Acquire: session.Acquire{Service: "web"}, Owner: testOwner}, make(channelWaiter, 1))
			return len(instances) > 0
		}, time.Minute, 10*time.Millisecond)
		instance := <-instances
		shell.CallCore(func(*core.Core, time.Duration) {
			for _, starting := range shell.instances {
				starting.stop()
			}
		})
		<-instance.Exited()
		require.EqualValues(t, driver.DefaultGracePeriod, instance.GracePeriod.Load())
	}
}

func TestCrashedInstanceIsReplaced(t *testing.T) {
	instances := make(chan *fakedriver.Instance, 2)
	shell := newTestShell(t, &fakedriver.Driver{BeforeRestore: func(_ context.Context, instance *fakedriver.Instance) error {
		instances <- instance
		return nil
	}})
	deployService(shell, "web", time.Hour)
	lease, first := acquireLease(shell, "web")
	lease.Release(forwarder.OutcomeCompleted, true)
	(<-instances).Exit(errors.New("exit status 1"))
	waitUntilEmpty(t, shell)
	_, second := acquireLease(shell, "web")
	require.NotNil(t, second.Endpoint)
	require.NotEqual(t, first.Leased.Instance, second.Leased.Instance)
}

func TestDormantServiceCostsUnderOneKilobyte(t *testing.T) {
	const serviceCount = 20_000
	shell := newTestShell(t, &fakedriver.Driver{})
	measureHeap := func() int64 {
		// What a prefetch allocates during a collection would count as live.
		require.Eventually(t, func() bool { return !shell.config.Provisioner.HasPendingSnapshots() }, time.Minute, time.Millisecond)
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // A sync.Pool keeps its items for one collection.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	before := measureHeap()
	for index := range serviceCount {
		deployService(shell, "service-"+strconv.Itoa(index), time.Hour)
	}
	bytesPerService := (measureHeap() - before) / serviceCount
	t.Logf("%d bytes per service", bytesPerService)
	require.Less(t, bytesPerService, int64(1000))
	require.Equal(t, serviceCount, shell.GetTotals().ServiceCount)
}

func BenchmarkWarmLease(b *testing.B) {
	shell := newTestShell(b, &fakedriver.Driver{})
	deployService(shell, "web", time.Hour)
	acquireLease(shell, "web")
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			lease, _ := shell.Acquire(forwarder.Request{Acquire: session.Acquire{Service: "web"}, Owner: testOwner}, nil)
			lease.Release(forwarder.OutcomeCompleted, true)
		}
	})
}

// BenchmarkWake measures a wake without the driver's part.
func BenchmarkWake(b *testing.B) {
	shell := newTestShell(b, &fakedriver.Driver{})
	for index := range b.N {
		deployService(shell, strconv.Itoa(index), time.Millisecond)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for index := range b.N {
		lease, _ := acquireLease(shell, strconv.Itoa(index))
		lease.Release(forwarder.OutcomeCompleted, true)
	}
}

func TestStallAbortsOnlyOneRestoreOfASnapshot(t *testing.T) {
	instances := make(chan *fakedriver.Instance, 8)
	shell := newTestShell(t, &fakedriver.Driver{BeforeRestore: func(_ context.Context, instance *fakedriver.Instance) error {
		instance.IsHung = true
		instances <- instance
		return nil
	}})
	shell.overlapSlots, shell.config.Core.Gate.SlowRestoreTimeout = semaphore.NewWeighted(2), 200*time.Millisecond
	deployService(shell, "web", time.Hour)
	for range 101 { // one more than the instance concurrency
		lease, _ := shell.Acquire(forwarder.Request{Acquire: session.Acquire{Service: "web"}, Owner: testOwner}, make(channelWaiter, 1))
		defer lease.Release(forwarder.OutcomeCanceled, false)
	}
	first, second := <-instances, <-instances
	<-first.Exited()
	select {
	case <-second.Exited():
		t.Fatal("the second restore was aborted too, so the gate refuses the requests")
	case <-time.After(shell.config.Core.Gate.SlowRestoreTimeout):
	}
}
