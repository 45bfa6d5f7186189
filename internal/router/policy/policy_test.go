package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/session"
)

// fixture is an Environment with six hosts in three zones. The first three are the replicas.
type fixture struct {
	scheduler     *Scheduler
	table         routing.Table
	now, tickTime time.Duration
	deferred      []func()
	silentHosts   map[string]bool
}

type fakeRequest struct {
	Request
	fixture *fixture
	// hostName is that of the latest stream, and acquire its frame.
	hostName string
	acquire  session.Acquire
	isSent   bool
	code     failure.Code
}

func newFixture(spread ...string) *fixture {
	f := &fixture{now: time.Hour, silentHosts: map[string]bool{}}
	update := &clusterclient.Update{Cluster: &clusterv1.ClusterRecord{ShardCount: 1}, Shards: []*clusterv1.ShardRecord{{
		Home: "h0", Standby: "h1", Replicas: []string{"h2"}, Spreads: []*clusterv1.Spread{{ServiceKey: "app", ReadyHosts: spread}},
	}}}
	for index := range 6 {
		update.Nodes = append(update.Nodes, &clusterv1.NodeRecord{
			Name: fmt.Sprint("h", index), Zone: fmt.Sprint("z", index%3), Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE,
		})
	}
	f.table.Apply(update)
	f.scheduler = NewScheduler(f, &f.table, rand.New(rand.NewPCG(1, 1)), DefaultWaitTimeout)
	return f
}

func (f *fixture) Now() time.Duration               { return f.now }
func (f *fixture) Defer(task func())                { f.deferred = append(f.deferred, task) }
func (f *fixture) ScheduleTick(delay time.Duration) { f.tickTime = f.now + delay }

func (f *fixture) CheckHost(host *routing.Host) HostState {
	if f.silentHosts[host.Name] {
		return HostSilent
	}
	return HostReady
}

func (f *fixture) advanceClock(duration time.Duration) {
	for endTime := f.now + duration; ; f.scheduler.Tick() {
		for ; len(f.deferred) > 0; f.deferred = f.deferred[1:] {
			f.deferred[0]()
		}
		if f.tickTime == 0 || f.tickTime > endTime {
			f.now = endTime
			return
		}
		f.now, f.tickTime = f.tickTime, 0
	}
}

func (f *fixture) submitRequests(count int) (requests []*fakeRequest) {
	for range count {
		request := &fakeRequest{fixture: f}
		f.scheduler.Submit(&request.Request, "app", request, f.now)
		requests = append(requests, request)
	}
	return requests
}

func (r *fakeRequest) OpenStream(host *routing.Host, acquire session.Acquire) {
	r.hostName, r.acquire = host.Name, acquire
}

func (r *fakeRequest) InspectStream() (isSent, isSilent bool) {
	return r.isSent, r.fixture.silentHosts[r.hostName]
}

func (r *fakeRequest) ResetStream()             { r.hostName = "" }
func (r *fakeRequest) Refuse(code failure.Code) { r.code = code }

func (r *fakeRequest) rejectStream(code failure.Code, retry session.Retry) {
	r.hostName = ""
	r.HandleRejection(&session.Rejection{Code: code, Retry: retry})
	r.fixture.advanceClock(0)
}

func selectSent(requests []*fakeRequest) []*fakeRequest {
	return slices.DeleteFunc(slices.Clone(requests), func(r *fakeRequest) bool { return r.state != stateSent })
}

func TestWindowGrowsWithLeasesAlthoughNoRequestIsAnswered(t *testing.T) {
	f := newFixture()
	requests, roundTripCount := f.submitRequests(5000), 0
	for sent := selectSent(requests); len(sent) > 0; sent = selectSent(requests) {
		for _, request := range sent {
			request.HandleLease(&session.Leased{}, false)
			f.advanceClock(0)
		}
		roundTripCount++
	}
	require.Equal(t, 11, roundTripCount)
}

func TestReturnedRequestsHalveTheWindowOnceAndKeepTheirOrder(t *testing.T) {
	f := newFixture()
	requests := f.submitRequests(10)
	f.advanceClock(50 * time.Millisecond)
	for _, request := range selectSent(requests) {
		request.rejectStream(failure.NoCapacity, session.RetryLater)
	}
	require.Equal(t, requests[:2], selectSent(requests))
	require.Equal(t, session.Acquire{Service: "app", ArrivalCount: 6, QueuedTime: (6 + 3) * 50 * time.Millisecond, Age: 50 * time.Millisecond}, requests[0].acquire)
}

func TestOverloadFlagShortensTheWaitUntilItExpires(t *testing.T) {
	f := newFixture()
	requests := f.submitRequests(10)
	requests[0].HandleLease(&session.Leased{LoadFlags: session.LoadFlags{IsOverloaded: true}}, false)
	f.advanceClock(overloadWaitTimeout - 1)
	require.Zero(t, requests[9].code)
	f.advanceClock(overloadFlagLifetime)
	require.Equal(t, failure.NoCapacity, requests[9].code)
	late := f.submitRequests(1)[0]
	f.advanceClock(5 * time.Second)
	require.Zero(t, late.code)
}

func TestThirdAttemptWaitsOnAFullHost(t *testing.T) {
	request := newFixture("h2", "h3", "h4", "h5").submitRequests(1)[0]
	for range 2 {
		fullHostName := request.hostName
		require.True(t, request.acquire.MayRejectFull)
		request.rejectStream(failure.Unavailable, session.RetryFull)
		require.NotContains(t, []string{"", fullHostName}, request.hostName)
	}
	require.False(t, request.acquire.MayRejectFull)
	require.False(t, newFixture().submitRequests(1)[0].acquire.MayRejectFull)
}

func TestProofOfSaturationRefusesOnlyEarlierArrivals(t *testing.T) {
	f := newFixture()
	early := f.submitRequests(20)
	f.advanceClock(time.Millisecond)
	early[0].rejectStream(failure.ConcurrencyLimit, session.RetryNever)
	require.Zero(t, early[19].code)
	late := f.submitRequests(1)[0]
	early[initialWindowSize].rejectStream(failure.ConcurrencyLimit, session.RetryNever)
	require.Equal(t, failure.ConcurrencyLimit, early[19].code)
	require.Zero(t, late.code)
}

func TestEveryWaitEndsAtTheDeadlineFromArrival(t *testing.T) {
	for name, reply := range map[string]func(*fakeRequest){
		"no reply":    func(*fakeRequest) {},
		"silent":      func(r *fakeRequest) { r.fixture.silentHosts[r.hostName] = true },
		"flapping":    func(r *fakeRequest) { r.fixture.silentHosts = map[string]bool{r.hostName: true} },
		"unavailable": func(r *fakeRequest) { r.rejectStream(failure.Unavailable, session.RetryElsewhere) },
		"returned":    func(r *fakeRequest) { r.rejectStream(failure.NoCapacity, session.RetryLater) },
		"sent":        func(r *fakeRequest) { r.isSent, r.fixture.silentHosts[r.hostName] = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			requests := f.submitRequests(50)
			for range DefaultWaitTimeout / tickInterval {
				require.False(t, slices.ContainsFunc(requests, func(r *fakeRequest) bool { return r.code != failure.None }))
				for _, request := range selectSent(requests) {
					reply(request)
				}
				if len(f.silentHosts) > 0 {
					f.scheduler.Tick()
				}
				f.advanceClock(tickInterval)
			}
			f.advanceClock(retryInterval)
			for _, request := range requests {
				require.NotZero(t, request.code)
				require.Equal(t, request.isSent, request.code.Describe().Delivery == failure.DeliveryUnknown)
			}
			f.scheduler.RemoveIdleState()
			require.Empty(t, f.scheduler.services)
			require.Zero(t, f.tickTime)
		})
	}
}

func TestServiceShortensOrExtendsTheDeadline(t *testing.T) {
	f := newFixture()
	queued := f.submitRequests(1)[0]
	queued.HandleLease(&session.Leased{IsQueued: true, WaitTimeout: time.Hour}, false)
	f.advanceClock(time.Minute)
	f.silentHosts["h0"] = true
	f.scheduler.Tick()
	require.Equal(t, "h1", queued.hostName)

	queued.HandleLease(&session.Leased{WaitTimeout: time.Second}, false)
	next := f.submitRequests(1)[0]
	f.advanceClock(time.Second + retryInterval)
	require.Equal(t, failure.Unavailable, next.code)
}

func TestSlowAndLossyHostsGetFewRequests(t *testing.T) {
	for _, isLossy := range []bool{false, true} {
		f, counts := newFixture("h3", "h4", "h5"), map[string]int{}
		if isLossy {
			f.scheduler.HandleSilenceEnd(f.table.GetHost("h0"))
		}
		for range 300 {
			request := f.submitRequests(1)[0]
			counts[request.hostName]++
			if f.advanceClock(time.Millisecond); request.hostName == "h3" && !isLossy {
				f.advanceClock(10 * time.Millisecond)
			}
			request.HandleLease(&session.Leased{}, false)
			request.HandleResponse()
		}
		require.LessOrEqual(t, counts["h3"], 1)
	}
}

func TestLossyZoneIsPreferredToALongQueue(t *testing.T) {
	f := newFixture("h0", "h1")
	lossy := &window{host: f.table.GetHost("h0"), latency: 50 * time.Millisecond, latencyTime: f.now}
	queued := &window{host: f.table.GetHost("h1"), latency: 500 * time.Millisecond, latencyTime: f.now}
	f.scheduler.HandleSilenceEnd(lossy.host)
	require.Less(t, f.scheduler.computeCost(lossy, f.now), f.scheduler.computeCost(queued, f.now))
}

func TestRouterIsCutOffWithoutControllersAndMostHosts(t *testing.T) {
	hosts := SelectProbedHosts(newFixture().table.ListHosts(), "router")
	isNamed := func(names ...string) func(*routing.Host) bool {
		return func(host *routing.Host) bool { return slices.Contains(names, host.Name) }
	}
	require.ErrorContains(t, CheckReachability(hosts, isNamed("h0", "h3"), false), "2 of 6 hosts", "one whole zone")
	require.ErrorContains(t, CheckReachability(hosts, isNamed("h0", "h1"), false), "2 of 6 hosts", "parts of two zones")
	require.NoError(t, CheckReachability(hosts, isNamed("h0", "h3"), true))
	require.NoError(t, CheckReachability(hosts, isNamed("h0", "h1", "h3", "h4"), false))
	require.ErrorContains(t, CheckReachability(hosts, isNamed(), true), "no host answers")
	require.NoError(t, CheckReachability(nil, isNamed(), true))
}

func TestWarmRequestAllocatesNothing(t *testing.T) {
	for _, f := range []*fixture{newFixture(), newFixture("h3", "h4", "h5")} {
		request := &fakeRequest{fixture: f}
		require.Zero(t, testing.AllocsPerRun(100, func() {
			f.scheduler.Submit(&request.Request, "app", request, f.now)
			request.HandleLease(&session.Leased{}, false)
			request.HandleResponse()
		}))
	}
}

func BenchmarkWarmRequest(b *testing.B) {
	f := newFixture()
	request := &fakeRequest{fixture: f}
	for b.Loop() {
		f.scheduler.Submit(&request.Request, "app", request, f.now)
		request.HandleLease(&session.Leased{}, false)
		request.HandleResponse()
	}
}

func TestRequestThatExpiresAtTheCapGetsConcurrencyLimit(t *testing.T) {
	f := newFixture()
	unanswered := f.submitRequests(1)[0]
	f.advanceClock(time.Second)
	f.submitRequests(1)[0].rejectStream(failure.ConcurrencyLimit, session.RetryNever)
	f.advanceClock(DefaultWaitTimeout)
	require.Equal(t, failure.ConcurrencyLimit, unanswered.code)
}

func TestRefusedWakeWaitsForAStalledReplica(t *testing.T) {
	f := newFixture()
	f.silentHosts = map[string]bool{"h1": true, "h2": true}
	request := f.submitRequests(1)[0]
	request.rejectStream(failure.NoCapacity, session.RetryElsewhere)
	f.advanceClock(retryInterval)
	f.silentHosts["h1"] = false
	request.rejectStream(failure.NoCapacity, session.RetryElsewhere)
	require.Equal(t, "h1", request.hostName)
	request.rejectStream(failure.NoCapacity, session.RetryElsewhere)
	require.Equal(t, failure.NoCapacity, request.code)
}

func TestLateSubmissionIsRefusedAtItsDeadlineDespiteYoungerRequests(t *testing.T) {
	for _, remainingTime := range []time.Duration{0, time.Second} {
		f := newFixture()
		younger := f.submitRequests(3 * initialWindowSize)
		older := &fakeRequest{fixture: f}
		f.scheduler.Submit(&older.Request, "app", older, f.now-DefaultWaitTimeout+remainingTime)
		f.advanceClock(remainingTime + tickInterval)
		require.Equal(t, failure.Unavailable, older.code)
		require.Zero(t, younger[len(younger)-1].code)
	}
}
