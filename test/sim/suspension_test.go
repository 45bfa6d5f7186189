package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/model/failure"
)

// startSuspendedScript returns when the home has a suspended instance.
func startSuspendedScript(t *testing.T) *script {
	s := startScriptWithOptions(t, newSettings(16), func(o *options) { o.hasSuspension = true })
	s.isFaultFree = true // No save fails.
	require.False(t, s.wakeOn(s.home))
	s.isFaultFree = false
	return s
}

// wakeOn sends one request to h, and returns after the idle timeout and the end of the process.
func (s *script) wakeOn(h *host) (isResumed bool) {
	s.t.Helper()
	resumeCount := s.statistics[ResumeCount]
	sent := s.getRunningRouter(0).startRequest(&request{service: s.service, duration: time.Millisecond, hints: []string{h.name}})
	s.runUntil(time.Minute, func() bool {
		return sent.isFinished && !slices.ContainsFunc(h.suspender.boots, func(b *boot) bool { return b.hasProcess })
	})
	if s.violation == nil {
		require.Equal(s.t, failure.None, sent.code)
		require.Equal(s.t, h, sent.stream.session.host)
	}
	return s.statistics[ResumeCount] > resumeCount
}

func (s *script) dropNotices() {
	s.interceptMessage = func(envelope escrow.Envelope, _ func()) bool { return envelope.Message.Kind == escrow.KindStart }
}

func (s *script) restartGracefully(h *host) {
	processID := h.processID
	h.startShutdown()
	s.waitUntil(time.Minute, func() bool { return h.processID != processID })
}

func TestGracefulRestartOfEachReplicaCostsNoResume(t *testing.T) {
	s := startSuspendedScript(t)
	s.isFaultFree = true
	for _, replica := range []*host{s.standby, s.replica} {
		s.restartGracefully(replica)
		s.waitUntilHealthy()
		require.True(t, s.wakeOn(s.home))
	}
}

func TestHomeMissesNoRunOfAHostThatHasExited(t *testing.T) {
	for name, restart := range map[string]func(*script){
		"crash": func(s *script) {
			s.standby.crash()
			s.standby.start()
			s.waitUntilHealthy()
		},
		"crash of which the home has no record": func(s *script) {
			s.home.feedStalledUntil = time.Hour
			s.repairs = append(s.repairs, func() { s.home.feedStalledUntil = 0 })
			s.standby.crash()
			s.standby.start()
			s.runFor(time.Second)
		},
		"shutdown": func(s *script) {
			s.restartGracefully(s.standby)
			s.waitUntilHealthy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSuspendedScript(t)
			s.dropNotices()
			s.wakeOn(s.standby)
			restart(s)
			require.False(t, s.wakeOn(s.home))
		})
	}
}

func TestHomeAcceptsNoAnswerToAnEarlierQuery(t *testing.T) {
	s := startSuspendedScript(t)
	var earlierAnswers []func()
	s.interceptMessage = func(envelope escrow.Envelope, deliver func()) bool {
		if envelope.Message.Kind == escrow.KindMarkAnswer {
			earlierAnswers = append(earlierAnswers, deliver)
		}
		return false
	}
	require.True(t, s.wakeOn(s.home))
	s.dropNotices()
	s.wakeOn(s.standby)
	s.interceptMessage = func(envelope escrow.Envelope, _ func()) bool {
		isQuery := envelope.Message.Kind == escrow.KindMarkQuery && envelope.Message.StartingService != ""
		for index := 0; isQuery && index < len(earlierAnswers); index++ {
			s.home.schedule(0, earlierAnswers[index])
		}
		return isQuery || envelope.Message.Kind == escrow.KindStart
	}
	require.False(t, s.wakeOn(s.home))
}

// The later home gives slots to a host that the earlier one has never seen in the shard.
func TestHomeWithAStalledFeedMissesNoRunUnderALaterHome(t *testing.T) {
	s := startSuspendedScript(t)
	s.home.feedStalledUntil = time.Hour
	s.repairs = append(s.repairs, func() { s.home.feedStalledUntil = 0 })
	s.interceptMessage = func(envelope escrow.Envelope, _ func()) bool {
		return envelope.To == s.home.name && (!suspension.IsOwnKind(envelope.Message.Kind) || envelope.Message.Kind == escrow.KindStart)
	}
	record := *s.store.current.findShard(s.service.key)
	later := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return !record.hasMember(h.name) })]
	record.Home, record.Replicas, record.Holders = later.name, []string{later.name, s.standby.name, s.replica.name}, []string{s.home.name}
	s.store.swapShard(record.Shard, nil, record.revision)
	s.runFor(time.Second)
	require.Equal(t, membership.Active, s.store.current.findNode(s.home.name).State)
	s.wakeOn(later)
	require.False(t, s.wakeOn(s.home))
}
