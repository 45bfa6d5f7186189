package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitersGetTheUnusedSlotsOfAStalledHolder(t *testing.T) {
	s := startScript(t, newSettings(8))
	s.schedule(1500*time.Millisecond, s.isolateHost(s.standby, []*machine{s.home.machine}))
	require.Len(t, s.openStreams(10, s.home), 8)
}

func TestWaitersGetTheUnusedSlotsOfAStalledFormerHome(t *testing.T) {
	s := startScript(t, newSettings(8))
	s.schedule(1500*time.Millisecond, s.isolateHost(s.standby, []*machine{s.home.machine}))
	s.moveHome(s.service, s.standby.name)
	s.runFor(100 * time.Millisecond)
	require.Len(t, s.openStreams(10, s.standby), 8)
}

func TestWholeCapIsUsableWhileOtherHostsHaveTheInstances(t *testing.T) {
	const serviceCap = 64
	s := startScriptWithOptions(t, settings{maxConcurrency: serviceCap, instanceConcurrency: 4, idleTimeout: 5 * time.Second}, func(options *options) {
		options.escrow.InstancesPerHost = 6
	})
	streams := s.openStreams(serviceCap, s.home)
	s.waitUntil(5*time.Second, func() bool { return len(s.standby.core.ListInstances(s.service.key)) > 0 })
	s.runFor(time.Second)
	s.closeStreams(streams[:20])
	require.Len(t, s.openStreams(21, s.standby), 20)
}
