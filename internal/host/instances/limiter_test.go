package instances

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder"
)

// limiterScenario is a service that answers 1,000 requests/s on a busy machine.
type limiterScenario struct {
	limiter
	now              time.Duration
	input            queueSample
	isIdle           bool
	isAsleep         bool
	isHostOverloaded bool
}

func newOverloadScenario() *limiterScenario {
	baseline := forwarder.Baseline{MinTime: 20 * time.Millisecond, MeanTime: 50 * time.Millisecond}
	return &limiterScenario{input: queueSample{Baseline: baseline, delay: 500 * time.Millisecond, queuedCount: 500}}
}

func (s *limiterScenario) advanceTime(duration time.Duration) (limit int) {
	for range duration / saturationInterval {
		s.now += saturationInterval
		if s.input.AnswerCount += 100; s.limit > 0 && s.input.queuedCount >= s.limit {
			s.rejectionTime = s.now
		}
		s.addQueueSample(s.input, s.isHostOverloaded, s.now)
		s.addCPUSample(!s.isIdle, func() bool { return !s.isAsleep }, s.now)
		s.updateLimit(s.now)
	}
	return s.limit
}

func TestLimitNeedsADelayARunnableAppAndABusyMachine(t *testing.T) {
	require.Equal(t, 125, newOverloadScenario().advanceTime(300*time.Millisecond))
	for name, change := range map[string]func(*limiterScenario){
		"idle machine":  func(s *limiterScenario) { s.isIdle = true },
		"slow database": func(s *limiterScenario) { s.isAsleep = true },
		"long polls":    func(s *limiterScenario) { s.input.MeanTime, s.input.delay = 4*time.Second, 4*time.Second },
	} {
		scenario := newOverloadScenario()
		change(scenario)
		for range 100 {
			require.Zero(t, scenario.advanceTime(saturationInterval), name)
		}
	}
}

func TestLimitOutlastsTheDelayAndAStall(t *testing.T) {
	scenario := newOverloadScenario()
	scenario.advanceTime(time.Second)
	scenario.input.delay = 0
	require.Equal(t, 125, scenario.advanceTime(time.Minute))
	scenario.input.MinTime = 2 * time.Second
	require.Equal(t, 125, scenario.advanceTime(2*time.Second))
}

func TestLimitEndsWithItsCause(t *testing.T) {
	for name, change := range map[string]func(*limiterScenario){
		"idle machine": func(s *limiterScenario) { s.isIdle = true },
		"idle app":     func(s *limiterScenario) { s.isAsleep = true },
		"less load":    func(s *limiterScenario) { s.input.queuedCount, s.input.delay = 50, 0 },
		"slow app":     func(s *limiterScenario) { s.input.MinTime, s.input.MeanTime = 4*time.Second, 4*time.Second },
	} {
		scenario := newOverloadScenario()
		scenario.advanceTime(time.Second)
		change(scenario)
		require.Zero(t, scenario.advanceTime(8*time.Second), name)
	}
}

func TestFloodIsShedBeforeADelayShows(t *testing.T) {
	scenario := newOverloadScenario()
	scenario.input.delay, scenario.input.queuedCount, scenario.input.waiterCount = 0, 100, 2000
	require.Equal(t, 125, scenario.advanceTime(300*time.Millisecond))
}

func TestSlowReferencesPreventNoLimitOnAnOverloadedHost(t *testing.T) {
	scenario := newOverloadScenario()
	scenario.input.MeanTime = time.Second
	require.Zero(t, scenario.advanceTime(time.Second))
	scenario.isHostOverloaded = true
	require.Equal(t, 125, scenario.advanceTime(saturationInterval))
}
