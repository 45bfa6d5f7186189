package suspension

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/logs"
)

const shortShutdownDuration = startNoticeInterval / 2

// beginShutdownOnOtherHost returns when an instance has shortShutdownDuration left until its exit.
func (p *hostPair) beginShutdownOnOtherHost() {
	p.other.app.shutdownDuration = shortShutdownDuration
	predecessor := p.other.startInstance()
	require.False(p, endIdleInstance(predecessor))
	go predecessor.process.Stop(0)
	p.Cleanup(func() { <-predecessor.process.Exited() })
	synctest.Wait()
}

func TestNoticesCoverAShortShutdownOnAnotherHost(t *testing.T) {
	runPairTest(t, "so a boot waits for the exit and is resumed later", func(p *hostPair) {
		p.beginShutdownOnOtherHost()
		startTime := time.Now()
		instance := p.startInstance()
		require.Equal(p, shortShutdownDuration, time.Since(startTime))
		time.Sleep(time.Minute)
		require.True(p, endIdleInstance(instance))
		require.True(p, p.startInstance().IsResumed())
	})
	runPairTest(t, "of a former home's suspended instance", func(p *hostPair) {
		p.other.app.start, p.app.shutdownDuration = p.app.start, shortShutdownDuration
		require.True(p, endIdleInstance(p.startInstance()))
		p.other.applyHome("other")
		p.applyHome("other")
		require.Equal(p, shortShutdownDuration, p.other.measureStartDelay())
	})
	runPairTest(t, "until shutdownReportTimeout if the report of the exit is lost", func(p *hostPair) {
		p.beginShutdownOnOtherHost()
		p.dropsMessages.Store(true)
		time.Sleep(shutdownReportTimeout)
		require.Zero(p, p.measureStartDelay())
	})
	runPairTest(t, "so a clone starts at once and is not suspended", func(p *hostPair) {
		p.app.start.Mode, p.app.cost.ConnectionCount = driver.StartClone, 0
		p.beginShutdownOnOtherHost()
		clone := p.startInstance()
		require.Zero(p, p.app.reportedStartDelay)
		require.False(p, endIdleInstance(clone))
	})
	runPairTest(t, "so a deploy's boot is not suspended", func(p *hostPair) {
		p.beginShutdownOnOtherHost()
		defer p.BeginBoot(serviceKey)()
		time.Sleep(startNoticeInterval)
		offerInstance := p.NewBuildCallback(&hostv1.BuildSnapshotRequest{ServiceKey: serviceKey, Revision: 1, SuspendsBoot: true, Spec: &hostv1.BootSpec{}})
		offerInstance(p.app.startProcess("build"), driver.RestoreSpec{}, logs.NewRedactor(nil), func() {})
		require.False(p, p.DescribeService(serviceKey, 1, p.app.start).IsSuspended)
	})
}

// bootDuringRemoteExit returns an instance of the home during whose boot one on the other host has become idle and exited.
func (p *hostPair) bootDuringRemoteExit() *Instance {
	predecessor := p.other.startInstance()
	synctest.Wait()
	p.app.bootDuration = shortShutdownDuration
	time.AfterFunc(p.app.bootDuration/2, func() { stopRunningInstance(predecessor) })
	return p.startInstance()
}

func TestBootThatOutlastsARemoteInstanceIsNotSuspended(t *testing.T) {
	runPairTest(t, "without a connection", func(p *hostPair) {
		p.app.cost.ConnectionCount = 0
		require.False(p, endIdleInstance(p.bootDuringRemoteExit()))
	})
}

func TestConnectedBootThatOutlastsARemoteInstanceIsNotSuspended(t *testing.T) {
	runPairTest(t, "although it takes no lock", func(p *hostPair) {
		require.False(p, endIdleInstance(p.bootDuringRemoteExit()))
	})
}
