package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestSentRequestOutlastsAShortSilenceAtItsDeadline(t *testing.T) {
	for silenceStart, expectedEnd := range map[time.Duration]time.Duration{0: 10 * time.Second, 9 * time.Second: 14 * time.Second} {
		f := newFixture()
		request := f.submitRequests(1)[0]
		request.isSent = true
		request.HandleLease(&session.Leased{IsRestoring: true}, false)
		f.advanceClock(silenceStart)
		f.silentHosts[request.hostName] = true
		f.scheduler.Tick()
		f.advanceClock(expectedEnd - silenceStart - 1)
		require.Zero(t, request.code)
		f.advanceClock(2 * retryInterval)
		require.Equal(t, failure.HostLost, request.code)
	}
}
