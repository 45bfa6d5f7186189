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

func TestBootNotifiesTheHomeUntilItEnds(t *testing.T) {
	for name, runBoot := range map[string]func(*fixture){
		"instance": func(f *fixture) { stopRunningInstance(f.startInstance()) },
		"build": func(f *fixture) {
			defer f.BeginBoot(serviceKey)()
			time.Sleep(f.app.bootDuration)
		},
	} {
		runTest(t, name, func(f *fixture) {
			f.acknowledgeNotices()
			f.app.bootDuration = startNoticeInterval * 3 / 2
			runBoot(f) // The home sends no notice.
			time.Sleep(time.Minute)
			f.applyRecords("other", 1)
			runBoot(f)
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Equal(f, []string{"other", "other", "other"}, f.app.notifiedHomes, "at the start, after startNoticeInterval and at the end")
		})
	}
}

func stopRunningInstance(instance *Instance) {
	instance.End(nil)
	instance.process.Stop(0)
}

func (f *fixture) acknowledgeNotices() {
	f.config.SendStartNotice = func(homeName, key string, sequence uint64) {
		f.app.recordNotice(homeName)
		go f.RecordAcknowledgement(key, sequence)
	}
}

// countNotices returns the number of notices that are sent during duration.
func (f *fixture) countNotices(duration time.Duration) int {
	countAll := func() int {
		synctest.Wait()
		f.app.mutex.Lock()
		defer f.app.mutex.Unlock()
		return len(f.app.notifiedHomes)
	}
	initialCount := countAll()
	time.Sleep(duration)
	return countAll() - initialCount
}

func TestInstanceNotifiesTheHome(t *testing.T) {
	for _, firstHome := range []string{"host", "other"} {
		runTest(t, "for as long as it runs, with the first home "+firstHome, func(f *fixture) {
			f.acknowledgeNotices()
			f.applyRecords(firstHome, 1)
			running := f.startInstance()
			f.applyRecords("other", 1)
			require.Equal(f, 60, f.countNotices(60*startNoticeInterval))
			stopRunningInstance(running)
			require.Zero(f, f.countNotices(time.Minute))
		})
	}
	runTest(t, "of an earlier release a bounded number of times", func(f *fixture) {
		f.applyRecords("other", 1)
		stopRunningInstance(f.startInstance())
		require.Equal(f, maxFinalNoticeRetries, f.countNotices(time.Minute))
	})
	runTest(t, "after a partition that outlasts it", func(f *fixture) {
		f.applyRecords("other", 1)
		f.partitionFrom("other", time.Minute)
		stopRunningInstance(f.startInstance())
		time.Sleep(time.Minute)
		require.Positive(f, f.countNotices(time.Minute))
		require.Zero(f, f.countNotices(time.Minute))
	})
}

func TestInstanceOfADeploy(t *testing.T) {
	runTest(t, "keeps no connection during another build", func(f *fixture) {
		defer f.BeginBoot(serviceKey)()
		defer f.BeginBoot(serviceKey)()
		offerInstance := f.NewBuildCallback(&hostv1.BuildSnapshotRequest{ServiceKey: serviceKey, Revision: 2, SuspendsBoot: true, Spec: &hostv1.BootSpec{}})
		offerInstance(f.app.startProcess("build"), driver.RestoreSpec{}, logs.NewRedactor(nil), func() {})
		f.requireCalls("build", "deliver", "stop within "+driver.DefaultGracePeriod.String())
	})
	runTest(t, "keeps no connection while another instance boots", func(f *fixture) {
		f.app.bootDuration = time.Second
		go f.startInstance()
		synctest.Wait()
		offerInstance := f.NewBuildCallback(&hostv1.BuildSnapshotRequest{ServiceKey: serviceKey, Revision: 2, SuspendsBoot: true, Spec: &hostv1.BootSpec{}})
		offerInstance(f.app.startProcess("build"), driver.RestoreSpec{}, logs.NewRedactor(nil), func() {})
		time.Sleep(f.app.bootDuration)
		f.requireCalls("build", "deliver", "stop within "+driver.DefaultGracePeriod.String(), "start")
	})
	runTest(t, "is stopped without a resume if a start arrives during its save", func(f *fixture) {
		time.AfterFunc(time.Millisecond, func() { f.RecordRemoteStart(serviceKey) })
		offerInstance := f.NewBuildCallback(&hostv1.BuildSnapshotRequest{ServiceKey: serviceKey, Revision: 2, SuspendsBoot: true, Spec: &hostv1.BootSpec{}})
		offerInstance(f.app.startProcess("build"), driver.RestoreSpec{}, logs.NewRedactor(nil), func() {})
		f.requireCalls("build", "deliver", "stop within "+driver.DefaultGracePeriod.String())
	})
}

func TestWakeWaitsForAConnectedPredecessor(t *testing.T) {
	runTest(t, "that was not suspended", func(f *fixture) {
		f.app.start.FailsAfterSleep = true
		predecessor := f.startInstance()
		require.False(f, endIdleInstance(predecessor))
		time.AfterFunc(time.Second, func() { predecessor.process.Stop(0) })
		f.startInstance()
		f.requireCalls("start", "stop within 0s", "start")
		require.Equal(f, handoverTimeout, f.app.reportedStartDelay)
	})
	runTest(t, "that left a request unanswered", func(f *fixture) {
		predecessor := f.startInstance()
		predecessor.MarkUnhealthy("left its last request unanswered")
		time.AfterFunc(time.Second, func() { stopRunningInstance(predecessor) })
		f.startInstance()
		f.requireCalls("start", "stop within 0s", "start")
	})
}

func TestStartWaitsForASuspendedPredecessorWithoutConnections(t *testing.T) {
	runTest(t, "whose revision has lost its traffic", func(f *fixture) {
		f.app.cost.ConnectionCount, f.app.shutdownDuration = 0, handoverTimeout/2
		require.True(f, endIdleInstance(f.startInstance()))
		f.applyRecords("host", 2)
		f.startInstance()
		require.Equal(f, handoverTimeout, f.app.reportedStartDelay)
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s", "start")
	})
}

func TestDeploySuspendsNoBootBesideAnotherInstance(t *testing.T) {
	runInstance := func(f *fixture) { stopRunningInstance(f.startInstance()) }
	doNothing := func(*fixture) {}
	for name, test := range map[string]struct {
		beforeBoot, duringBoot func(*fixture)
		expectsSuspension      bool
	}{
		"running":               {func(f *fixture) { f.startInstance() }, doNothing, false},
		"shutting down":         {func(f *fixture) { f.startInstance().End(nil) }, doNothing, false},
		"exited during boot":    {doNothing, runInstance, false},
		"on another host":       {doNothing, func(f *fixture) { f.RecordRemoteStart(serviceKey) }, false},
		"started during save":   {doNothing, func(f *fixture) { time.AfterFunc(time.Millisecond, func() { runInstance(f) }) }, false},
		"exited before boot":    {runInstance, doNothing, true},
		"suspended before boot": {func(f *fixture) { require.True(f, endIdleInstance(f.startInstance())) }, doNothing, true},
	} {
		runTest(t, name, func(f *fixture) {
			f.app.cost.ConnectionCount = 0
			test.beforeBoot(f)
			synctest.Wait()
			defer f.BeginBoot(serviceKey)()
			test.duringBoot(f)
			offerInstance := f.NewBuildCallback(&hostv1.BuildSnapshotRequest{ServiceKey: serviceKey, Revision: 1, SuspendsBoot: true, Spec: &hostv1.BootSpec{}})
			offerInstance(f.app.startProcess("build"), driver.RestoreSpec{}, logs.NewRedactor(nil), func() {})
			require.Equal(f, test.expectsSuspension, f.DescribeService(serviceKey, 1, f.app.start).IsSuspended)
		})
	}
}
