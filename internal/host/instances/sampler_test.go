package instances

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/transport/session"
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
	var usage driver.CPUUsage
	require.Eventually(t, func() (isKnown bool) {
		suspensions.RecordRemoteStop("other", "web", time.Minute)
		if suspensions.DescribeService("web", 1, driver.StartDecision{}).Reason != "the service is awake" {
			return false
		}
		shell.CallCore(func(*core.Core, time.Duration) {
			for _, waiting := range shell.instances {
				usage, isKnown = waiting.sampler.readUsage(gate.SampleRequest{})
			}
		})
		return isKnown
	}, time.Minute, time.Millisecond)
	require.Zero(t, usage, "the first sample precedes the restore")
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
