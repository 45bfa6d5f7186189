package instances

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/host/forwarder"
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

func TestStartThatWaitsForAPredecessorReportsNoCPUUse(t *testing.T) {
	shell := newTestShell(t, &fakedriver.Driver{})
	deployService(shell, "web", time.Hour)
	suspensions := shell.config.Suspensions
	suspensions.RecordRemoteStop("other", "web", time.Minute)
	shell.Acquire(forwarder.Request{Acquire: session.Acquire{Service: "web"}, Owner: testOwner}, make(channelWaiter, 10))
	require.Eventually(t, func() bool {
		suspensions.RecordRemoteStop("other", "web", time.Minute)
		return suspensions.DescribeService("web", 1, driver.StartDecision{}).Reason == "the service is awake"
	}, time.Minute, time.Millisecond)
	var violation error
	shell.CallCore(func(*core.Core, time.Duration) {
		for _, waiting := range shell.instances {
			if _, isKnown := waiting.sampler.readUsage(gate.SampleRequest{}); !isKnown {
				violation = errors.New("the start has no CPU sample, so it keeps its wake slot")
			}
		}
	})
	knownbug.ExpectIntermittent(t, "a start that waits for a predecessor delays other wakes", violation) // A stall can end the wait.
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
