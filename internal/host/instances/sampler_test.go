package instances

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestRequestsForABusyInstanceReturnToTheRouter(t *testing.T) {
	shell := newTestShell(t, &fakedriver.Driver{BeforeRestore: func(_ context.Context, instance *fakedriver.Instance) error {
		instance.SpinStartTime = time.Now()
		return nil
	}})
	deployService(shell, "app", time.Minute)
	for range 1000 {
		if _, decision := acquireLease(shell, "app"); decision.Endpoint == nil {
			require.Equal(t, session.RetryLater, decision.Rejection.Retry)
			return
		}
	}
	t.Fatal("spinning instances got the whole cap")
}

func TestStartsThatWaitForPredecessorsDelayNoOtherWake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shell := newTestShell(t, &fakedriver.Driver{})
		waiters := map[string]channelWaiter{}
		for index := range 2 * shell.config.Core.Gate.MaxParallelRestores {
			key := strconv.Itoa(index)
			deployService(shell, key, time.Hour)
			shell.config.Suspensions.Receive("other", escrow.Message{Kind: escrow.KindQueuedStop, StartingService: key, StartDelay: time.Minute})
			waiters[key] = make(channelWaiter, 10)
			shell.Acquire(forwarder.Request{Acquire: session.Acquire{Service: key}, Owner: testOwner}, waiters[key])
		}
		synctest.Wait()
		deployService(shell, "unrelated", time.Hour)
		startTime := time.Now()
		_, decision := acquireLease(shell, "unrelated")
		require.NotNil(t, decision.Endpoint)
		require.Less(t, time.Since(startTime), shell.config.Core.Gate.SlowRestoreTimeout)
		for key, waiter := range waiters {
			shell.config.Suspensions.Receive("other", escrow.Message{Kind: escrow.KindQueuedStop, StartingService: key})
			for decision = <-waiter; decision.Endpoint == nil; decision = <-waiter {
				require.Equal(t, failure.None, decision.Rejection.Code)
			}
		}
	})
}

func TestSamplerAppliesTheRequestedWeight(t *testing.T) {
	var sampler cpuSampler
	instance := &fakedriver.Instance{}
	onCreated := sampler.beginRestore()
	_, isKnown := sampler.readUsage(gate.SampleRequest{})
	require.False(t, isKnown, "a wait for a sandbox must not look idle")
	onCreated(instance)
	sampler.readUsage(gate.SampleRequest{IsOverloaded: true})
	require.InDelta(t, gate.OverloadedCPUWeight, instance.CPUWeight.Load(), 0)
	sampler.readUsage(gate.SampleRequest{})
	require.InDelta(t, 1, instance.CPUWeight.Load(), 0)
}

func TestStartsWhoseSnapshotsArriveTogetherStayWithinTheWakeSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshotsReady, restoresDone := make(chan struct{}), make(chan struct{})
		var restoreCount atomic.Int32
		shell := newTestShell(t, &fakedriver.Driver{
			BeforeBuild: func(driver.BuildSpec) error {
				<-snapshotsReady
				return nil
			},
			BeforeRestore: func(context.Context, *fakedriver.Instance) error {
				restoreCount.Add(1)
				<-restoresDone
				return nil
			},
		})
		slotCount := shell.config.Core.Gate.MaxParallelRestores
		serviceCount := 3 * slotCount
		for index := range serviceCount {
			key := strconv.Itoa(index)
			deployService(shell, key, time.Hour)
			shell.Acquire(forwarder.Request{Acquire: session.Acquire{Service: key}, Owner: testOwner}, make(channelWaiter, 10))
		}
		time.Sleep(2 * time.Second)
		close(snapshotsReady)
		synctest.Wait()
		var violation error
		if count := int(restoreCount.Load()); count >= serviceCount {
			violation = fmt.Errorf("%d restores run with %d wake slots", count, slotCount)
		}
		close(restoresDone)
		synctest.Wait()
		knownbug.Expect(t, "a start takes no wake slot after its wait for a snapshot", violation)
	})
}
