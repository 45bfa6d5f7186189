package suspension

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core/escrow"
)

const shortShutdownDuration = noticeInterval / 2

// countNotices returns the number of notices that are sent during duration.
func (f *fixture) countNotices(duration time.Duration) int {
	f.takeMessages()
	time.Sleep(duration)
	return len(slices.DeleteFunc(f.takeMessages(), func(message escrow.Message) bool { return message.Kind != escrow.KindStart }))
}

func TestInstanceNotifiesTheHome(t *testing.T) {
	runPairTest(t, "for as long as it runs, also after a move of the home", func(p *hostPair) {
		running := p.startInstance()
		require.Zero(p, p.countNotices(time.Minute))
		p.moveHomeToOther()
		require.Equal(p, 60, p.countNotices(60*noticeInterval))
		stopRunningInstance(running)
		require.Zero(p, p.countNotices(time.Minute))
	})
	runPairTest(t, "of a build", func(p *hostPair) {
		endBoot := p.other.beginBoot()
		require.Equal(p, 60, p.other.countNotices(60*noticeInterval))
		endBoot()
		require.Zero(p, p.other.countNotices(time.Minute))
	})
	runPairTest(t, "after a partition that outlasts it", func(p *hostPair) {
		p.dropsMessages.Store(true)
		p.serveOnOtherHost(func() {})
		time.Sleep(time.Minute + noticeInterval/2)
		p.dropsMessages.Store(false)
		require.Equal(p, 1, p.other.countNotices(time.Minute))
	})
	runPairTest(t, "until that is fenced, after this host has left the shard", func(p *hostPair) {
		p.dropsMessages.Store(true)
		p.serveOnOtherHost(func() {})
		p.other.applyToCatalog(&clusterclient.Update{DroppedShards: []uint32{0}})
		require.Positive(p, p.other.countNotices(time.Minute))
		p.other.applyNode("host", p.config.ProcessID, 1, clusterv1.NodeState_NODE_STATE_FENCED)
		require.Zero(p, p.other.countNotices(time.Minute))
	})
}

// The test plays a home without run marks, which knows only the kinds up to KindStartAnswer.
func TestHomeOfTheEarlierReleaseGetsItsNoticesAndAnswers(t *testing.T) {
	type summary struct {
		kind      escrow.Kind
		isRunning bool
	}
	runTest(t, "through one run", func(f *fixture) {
		requireMessages := func(expected ...summary) []escrow.Message {
			f.Helper()
			messages := f.takeMessages()
			var actual []summary
			for _, message := range messages {
				require.Equal(f, serviceKey, message.StartingService)
				actual = append(actual, summary{message.Kind, message.IsRunning})
			}
			require.Equal(f, expected, actual)
			return messages
		}
		requireAnswer := func(mayHaveRun bool) {
			f.Helper()
			f.Receive("other", escrow.Message{Kind: escrow.KindStartQuery, StartingService: serviceKey, StartSequence: 7})
			require.EqualValues(f, 7, requireMessages(summary{escrow.KindStartAnswer, mayHaveRun})[0].StartSequence)
		}
		notice := summary{kind: escrow.KindStart}
		f.applyRecords("other", 1)
		requireAnswer(false)
		instance := f.startInstance()
		firstNotice := requireMessages(notice)[0]
		requireAnswer(true)
		instance.End(nil)
		requireMessages(summary{escrow.KindShutdown, true}, notice)
		instance.app.process.Stop(0)
		finalNotice := requireMessages(notice, summary{escrow.KindShutdown, false})[0]
		for _, acknowledged := range []escrow.Message{firstNotice, finalNotice} {
			requireAnswer(true)
			f.Receive("other", escrow.Message{
				Kind: escrow.KindStartAcknowledgement, StartingService: serviceKey, StartSequence: acknowledged.StartSequence,
			})
		}
		requireAnswer(false)

		f.Receive("other", escrow.Message{Kind: escrow.KindStart, StartingService: serviceKey, StartSequence: 9})
		require.EqualValues(f, 9, requireMessages(summary{kind: escrow.KindStartAcknowledgement})[0].StartSequence)
	})
}

// beginShutdownOnOtherHost returns when an instance has shortShutdownDuration left until its exit.
func (p *hostPair) beginShutdownOnOtherHost() {
	p.other.app.shutdownDuration = shortShutdownDuration
	predecessor := p.other.startInstance()
	predecessor.MarkIdle()
	go stopRunningInstance(predecessor)
	p.Cleanup(func() { time.Sleep(shortShutdownDuration) })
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
		p.app.shutdownDuration = shortShutdownDuration
		require.True(p, endIdleInstance(p.startInstance()))
		p.moveHomeToOther()
		require.Equal(p, shortShutdownDuration, p.other.measureStartDelay())
	})
	runPairTest(t, "until a timeout if the report of the exit is lost", func(p *hostPair) {
		p.beginShutdownOnOtherHost()
		p.dropsMessages.Store(true)
		time.Sleep(2 * noticeInterval)
		require.Zero(p, p.measureStartDelay())
	})
	runPairTest(t, "but a clone starts at once", func(p *hostPair) {
		p.app.start.Mode = driver.StartClone
		p.beginShutdownOnOtherHost()
		require.Zero(p, p.measureStartDelay())
	})
	runPairTest(t, "so a deploy's boot is not suspended", func(p *hostPair) {
		p.beginShutdownOnOtherHost()
		defer p.beginBoot()()
		time.Sleep(noticeInterval)
		p.offerBuild(1)
		require.False(p, p.isSuspended())
	})
}

func TestBootThatOutlastsARemoteInstanceIsNotSuspended(t *testing.T) {
	for name, connectionCount := range map[string]int{"without a connection": 0, "although it takes no lock": 1} {
		runPairTest(t, name, func(p *hostPair) {
			predecessor := p.other.startInstance()
			synctest.Wait()
			p.app.cost.ConnectionCount, p.app.bootDuration = connectionCount, shortShutdownDuration
			time.AfterFunc(p.app.bootDuration/2, func() { stopRunningInstance(predecessor) })
			require.False(p, endIdleInstance(p.startInstance()))
		})
	}
}

func TestNoticesCoverAShutdownOnAnotherHost(t *testing.T) {
	const shutdownDuration = 9*noticeInterval + noticeInterval/2
	for name, beginShutdown := range map[string]func(*hostPair){
		"of an idle instance": func(p *hostPair) {
			p.moveHomeToOther()
			go stopRunningInstance(p.startInstance())
		},
		"of a former home's suspended instance": func(p *hostPair) {
			require.True(p, endIdleInstance(p.startInstance()))
			time.Sleep(time.Minute)
			p.moveHomeToOther()
		},
	} {
		runPairTest(t, name, func(p *hostPair) {
			home := p.other
			p.app.shutdownDuration = shutdownDuration
			beginShutdown(p)
			exitTime := time.Now().Add(shutdownDuration)
			synctest.Wait()
			instance := home.startInstance()
			time.Sleep(2 * noticeInterval)
			require.False(p, endIdleInstance(instance), "during the shutdown")

			time.Sleep(time.Until(exitTime) - handoverTimeout - noticeInterval/4)
			require.True(p, endIdleInstance(home.startInstance()))
			time.Sleep(time.Until(exitTime))
			synctest.Wait()
			instance = home.startInstance()
			require.False(p, instance.IsResumed(), "suspended after the last periodic notice")

			require.True(p, endIdleInstance(instance))
			time.Sleep(time.Minute)
			require.True(p, home.startInstance().IsResumed(), "started after the exit")
		})
	}
}

func TestHomeResumesNoInstanceAfterAnotherHostHasServed(t *testing.T) {
	runPairTest(t, "and its notices were lost for a while", func(p *hostPair) {
		p.serveBehindPartition()
		time.Sleep(3 * noticeInterval)
		p.dropsMessages.Store(false)
		time.Sleep(2 * noticeInterval)
		p.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
	})
	runPairTest(t, "while the home's instance was awake", func(p *hostPair) {
		instance := p.startInstance()
		p.serveOnOtherHost(func() {})
		time.Sleep(time.Minute)
		require.False(p, endIdleInstance(instance))
		require.Contains(p, p.getReason(), "another host")
		require.True(p, endIdleInstance(p.startInstance()))
	})
	runPairTest(t, "and the suspension followed its last periodic notice", func(p *hostPair) {
		p.serveOnOtherHost(func() { require.True(p, endIdleInstance(p.startInstance())) })
		require.False(p, p.startInstance().IsResumed())
	})
}

func TestFormerHomeNotifiesTheHomeOfAFastStop(t *testing.T) {
	runPairTest(t, "that follows a suspension there", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.other.applyHome("other", 1)
		require.True(p, endIdleInstance(p.other.startInstance()))
		p.applyHome("other", 1)
		require.False(p, p.other.isSuspended())
	})
}

func TestStartWaitsForAQueuedStopOnAnotherHost(t *testing.T) {
	const remainingDuration, shutdownDuration = time.Second, 3 * time.Second
	for _, homeName := range []string{"host", "other"} {
		runPairTest(t, "with the home "+homeName, func(p *hostPair) {
			p.app.shutdownDuration = shutdownDuration
			p.queueStop(remainingDuration)
			go p.Drain(p.Context())
			p.applyHome(homeName, 1)
			p.other.applyHome(homeName, 1)
			require.Equal(p, remainingDuration+shutdownDuration, p.other.measureStartDelay())
			p.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
		})
	}
	runPairTest(t, "that has left the shard", func(p *hostPair) {
		p.app.shutdownDuration = shutdownDuration
		require.True(p, endIdleInstance(p.startInstance()))
		p.app.setResumeError(driver.ErrIdleResumeLimit)
		p.applyToCatalog(&clusterclient.Update{DroppedShards: []uint32{0}})
		p.other.applyHome("other", 1)
		time.AfterFunc(remainingDuration-time.Millisecond, func() { p.app.setResumeError(nil) })
		require.Equal(p, remainingDuration+shutdownDuration, p.other.measureStartDelay())
	})
}

func TestWaitForAStopOnAnotherHostIsBounded(t *testing.T) {
	const reportTimeout = 7 * time.Second
	runPairTest(t, "by queuedStopDelay", func(p *hostPair) {
		p.queueStop(time.Minute)
		require.Equal(p, queuedStopDelay+handoverTimeout, p.other.measureStartDelay())
		time.Sleep(time.Minute)
	})
	runPairTest(t, "by the exit", func(p *hostPair) {
		p.queueStop(time.Second)
		time.Sleep(time.Second)
		require.Zero(p, p.other.measureStartDelay())
	})
	runPairTest(t, "by a report that expires during the wait", func(p *hostPair) {
		p.other.Receive("dead", escrow.Message{Kind: escrow.KindQueuedStop, StartingService: serviceKey, StartDelay: time.Hour})
		require.Equal(p, reportTimeout, p.other.measureStartDelay())
	})
	runPairTest(t, "by a report that has expired", func(p *hostPair) {
		p.queueStop(time.Minute)
		p.dropsMessages.Store(true)
		time.Sleep(reportTimeout)
		require.Zero(p, p.other.measureStartDelay())
		time.Sleep(time.Minute)
	})
}
