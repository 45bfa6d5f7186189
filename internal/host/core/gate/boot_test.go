package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/model/failure"
)

func (f *fixture) requireExtendedWaits(count int, bootTimeout time.Duration) {
	f.t.Helper()
	decisions := f.takeDecisions()
	require.Len(f.t, decisions, count)
	for _, decision := range decisions {
		require.Equal(f.t, Pending, decision.Status)
		require.Equal(f.t, f.config.WakeTimeout+bootTimeout, decision.WaitTimeout)
	}
}

func TestRequestThatGetsItsSlotDuringABootReportsTheExtendedWait(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.SetGrant(f.service, Grant{Slots: 1}, f.now)
	f.queueRequests(3)
	f.ReportBoot(f.output.Restores[0].Instance, time.Minute)
	f.requireExtendedWaits(3, time.Minute)
	f.SetGrant(f.service, Grant{Slots: 3}, f.now)
	f.requireExtendedWaits(2, time.Minute)
}

func TestRequestsWaitForASlowBoot(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.queueRequests(5)
	f.ReportBoot(f.output.Restores[0].Instance, time.Minute)
	f.requireExtendedWaits(5, time.Minute)
	f.advanceClock(time.Minute)
	require.Empty(t, f.takeDecisions())
	require.Empty(t, f.output.Stops)
	for range 2 {
		f.advanceClock(limiter.TargetDelay)
		f.AddCPUSample(f.output.Restores[0].Instance, limiter.Sample{Time: f.now}, f.now)
	}
	require.False(t, f.wakingInstances[0].occupiesWakeSlot(), "a slow boot must not delay the restores of other services")
	require.Equal(t, 1, f.finishRestores(failure.None))
	require.Equal(t, Leased, f.takeDecisions()[4].Status)
}

func TestFurtherBootsStartTogetherUpToDemandAndHalfOfTheCPUs(t *testing.T) {
	for _, test := range []struct {
		cpuCount, requestCount int
		expectedBootCounts     []int
	}{
		{cpuCount: 16, requestCount: 300, expectedBootCounts: []int{1, 2, 0}},
		{cpuCount: 16, requestCount: 5000, expectedBootCounts: []int{1, 8, 9, 18, 14, 0}},
		{cpuCount: 2, requestCount: 800, expectedBootCounts: []int{1, 1, 2, 4, 0}},
	} {
		f := newFixture(t, 5000, 100)
		f.config.ScaleToMachine(test.cpuCount)
		f.queueRequests(test.requestCount)
		f.ReportBoot(f.output.Restores[0].Instance, time.Minute)
		f.takeDecisions()
		for _, expectedCount := range test.expectedBootCounts {
			require.Equal(t, expectedCount, f.finishRestores(failure.None), "%+v", test)
			require.Len(t, f.takeDecisions(), 100*expectedCount)
		}
	}
}

func TestWaitForABootIsBounded(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.queueRequests(5)
	f.ReportBoot(f.output.Restores[0].Instance, time.Minute)
	f.requireExtendedWaits(5, time.Minute)
	f.advanceClock(time.Minute + f.config.WakeTimeout)
	f.requireRejections(5, failure.WakeTimeout)
	f.requireDormant()
}

func TestWaitForAQueuedStopExtendsTheWakeTimeout(t *testing.T) {
	const startDelay = 11 * time.Second
	f := newFixture(t, 10, 10)
	f.SetGrant(f.service, Grant{Slots: 1}, f.now)
	f.queueRequests(3)
	f.ReportStartDelay(f.output.Restores[0].Instance, startDelay, f.now)
	f.requireExtendedWaits(3, startDelay)
	f.SetGrant(f.service, Grant{Slots: 2}, f.now)
	f.requireExtendedWaits(1, startDelay)
	f.advanceClock(f.config.WakeTimeout + startDelay - 1)
	require.Empty(t, f.takeDecisions())
	require.Len(t, f.output.Restores, 1)
	f.advanceClock(1)
	f.requireRejections(3, failure.WakeTimeout)

	f.queueRequests(1) // It arrives after startDelay.
	f.advanceClock(f.config.WakeTimeout)
	f.requireRejections(1, failure.WakeTimeout)
}
