package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestSentRequestEndsAtItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		silenceStart, expectedEnd time.Duration
		expectedCode              failure.Code
	}{
		"silent before the hold":   {0, DefaultWaitTimeout, failure.HostLost},
		"silent after the hold":    {DefaultWaitTimeout - time.Second, DefaultWaitTimeout, failure.WakeTimeout},
		"host's deadline is later": {time.Hour, DefaultWaitTimeout + rejectionGracePeriod, failure.WakeTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			request := f.submitRequests(1)[0]
			request.isSent = true
			request.HandleLease(&session.Leased{IsRestoring: true}, false)
			if test.silenceStart > session.HoldAge {
				request.HandleHold()
			}
			responsiveTime := min(test.silenceStart, test.expectedEnd-1)
			f.advanceClock(responsiveTime)
			f.silentHosts[request.hostName] = responsiveTime == test.silenceStart
			f.scheduler.Tick()
			f.advanceClock(test.expectedEnd - responsiveTime - 1)
			require.Zero(t, request.code)
			f.advanceClock(2 * retryInterval)
			require.Equal(t, test.expectedCode, request.code)
		})
	}
}

func TestQueuedRequestOfASilentHostIsNoWakeTimeout(t *testing.T) {
	f := newFixture()
	request := f.submitRequests(1)[0]
	request.isSent = true
	request.HandleLease(&session.Leased{IsQueued: true}, false)
	request.HandleHold()
	f.advanceClock(DefaultWaitTimeout - time.Second)
	f.silentHosts[request.hostName] = true
	f.advanceClock(time.Second + 2*retryInterval)
	require.Equal(t, failure.Unavailable, request.code)
}

func TestHostOfAHeldRequestWithoutALeaseCanNameTheCause(t *testing.T) {
	f := newFixture()
	requests := f.submitRequests(2)
	for _, request := range requests {
		request.HandleHold()
	}
	f.advanceClock(DefaultWaitTimeout + rejectionGracePeriod - 1)
	require.Zero(t, requests[0].code)
	requests[0].HandleRejection(&session.Rejection{Code: failure.WakeTimeout})
	require.Equal(t, failure.WakeTimeout, requests[0].code)
	f.advanceClock(2 * retryInterval)
	require.Equal(t, failure.Unavailable, requests[1].code)
}

func TestRequestsStayOnASilentHomeOnlyWhileAllReplicasStall(t *testing.T) {
	for name, test := range map[string]struct {
		stalledHosts           []string
		stallAge, expectedStay time.Duration
	}{
		"all replicas":      {[]string{"h0", "h1", "h2"}, time.Second, maxStallDuration},
		"all but the home":  {[]string{"h1", "h2"}, time.Second, 0},
		"all but a replica": {[]string{"h0", "h1"}, time.Second, 0},
		"long ago":          {[]string{"h0", "h1", "h2"}, historyDuration, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			for _, hostName := range test.stalledHosts {
				f.scheduler.HandleSilenceEnd(f.table.GetHost(hostName))
			}
			f.advanceClock(test.stallAge)
			earlier := f.submitRequests(1)[0]
			f.silentHosts["h0"] = true
			f.scheduler.HandleSilenceStart(f.table.GetHost("h0"))
			later := f.submitRequests(1)[0]
			if test.expectedStay > 0 {
				f.advanceClock(test.expectedStay - 1)
				require.Equal(t, []string{"h0", "h0"}, []string{earlier.hostName, later.hostName})
				f.advanceClock(retryInterval)
			}
			require.Equal(t, []string{"h1", "h1"}, []string{earlier.hostName, later.hostName})
		})
	}
}

func TestExpiredQueueTimeoutRefusesNoYoungerRequest(t *testing.T) {
	f := newFixture()
	expired := f.submitRequests(20)
	f.advanceClock(3 * time.Second)
	younger := f.submitRequests(1)[0]
	f.advanceClock(time.Millisecond)
	for _, request := range expired {
		request.HandleRejection(&session.Rejection{Code: failure.ConcurrencyLimit, HasQueueTimeoutExpired: true})
		f.advanceClock(0)
	}
	require.Zero(t, younger.code)
	require.Equal(t, stateSent, younger.state)
}
