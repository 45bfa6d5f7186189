package suspension

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInstanceOfADeploy(t *testing.T) {
	runTest(t, "resumes for the first request", func(f *fixture) {
		endBoot := f.beginBoot()
		f.offerBuild(1)
		endBoot()
		require.True(f, f.startInstance().IsResumed())
	})
	runTest(t, "is stopped if the deploy does not commit", func(f *fixture) {
		defer f.beginBoot()()
		f.offerBuild(2)
		time.Sleep(29 * time.Second)
		f.requireCalls("build", "suspend")
		time.Sleep(time.Second)
		f.requireCalls("build", "suspend", "resume", "deliver", "stop within 10s")
	})
	runTest(t, "keeps no connection during another build", func(f *fixture) {
		defer f.beginBoot()()
		defer f.beginBoot()()
		f.offerBuild(2)
		f.requireCalls("build")
	})
	runTest(t, "keeps no connection while another instance boots", func(f *fixture) {
		f.app.bootDuration = time.Second
		go f.startInstance()
		synctest.Wait()
		defer f.beginBoot()()
		f.offerBuild(2)
		time.Sleep(f.app.bootDuration)
		f.requireCalls("build", "start")
	})
	runTest(t, "is left to the build if a start arrives during its save", func(f *fixture) {
		defer f.beginBoot()()
		time.AfterFunc(time.Millisecond, f.receiveNotice)
		f.offerBuild(2)
		f.requireCalls("build")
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
		"on another host":       {doNothing, (*fixture).receiveNotice, false},
		"started during save":   {doNothing, func(f *fixture) { time.AfterFunc(time.Millisecond, func() { runInstance(f) }) }, false},
		"exited before boot":    {runInstance, doNothing, true},
		"suspended before boot": {func(f *fixture) { require.True(f, endIdleInstance(f.startInstance())) }, doNothing, true},
	} {
		runTest(t, name, func(f *fixture) {
			f.app.cost.ConnectionCount = 0
			test.beforeBoot(f)
			synctest.Wait()
			defer f.beginBoot()()
			test.duringBoot(f)
			synctest.Wait()
			f.offerBuild(1).exit()
			require.Equal(f, test.expectsSuspension, f.isSuspended())
		})
	}
}
