package sim

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/model/failure"
)

// script is a healthy cluster with production parameters and one service, for a scripted hazard.
type script struct {
	*cluster
	t       *testing.T
	service *serviceHistory
	// home, standby and replica are the service's replicas at the start.
	home, standby, replica *host
}

func newSettings(maxConcurrency int) settings {
	return settings{maxConcurrency: maxConcurrency, instanceConcurrency: 100, idleTimeout: time.Second}
}

// startScript also checks, when the test ends, that the cluster recovers and that no invariant broke.
func startScript(t *testing.T, settings settings) *script {
	return startScriptWithOptions(t, settings, func(*options) {})
}

func startScriptWithOptions(t *testing.T, settings settings, configure func(*options)) *script {
	options := options{
		seed: 2, hostCount: 6, nodesPerMachine: 1, routerCount: 3, controllerCount: 1, shardCount: 1, escrow: escrow.NewDefaultConfig(),
	}
	configure(&options)
	if *isTraced {
		options.trace = os.Stdout
	}
	s := &script{cluster: newCluster(options), t: t}
	s.faultsEndAt = time.Hour
	s.service = s.createService("app", settings)
	s.waitUntilHealthy()
	s.waitUntilIdle()
	shard := s.store.current.shards[0]
	s.home, s.standby = s.findRegisteredHost(shard.Home), s.findRegisteredHost(shard.Standby)
	s.replica = s.findRegisteredHost(removeNames(shard.Replicas, shard.Home, shard.Standby)[0])
	t.Cleanup(func() {
		s.interceptMessage, s.faultsEndAt = nil, s.now
		s.closeStreams(s.requests)
		s.checkRecovery()
		if s.violation != nil {
			t.Error(s.violation)
		}
	})
	return s
}

// openStreams starts long requests, first trying the hosts given, and returns those that reached an instance.
func (s *script) openStreams(count int, firstHosts ...*host) (opened []*request) {
	for index := range count {
		started := &request{service: s.service, duration: time.Hour}
		for _, host := range firstHosts {
			started.hints = append(started.hints, host.name)
		}
		opened = append(opened, s.getRunningRouter(index).startRequest(started))
	}
	s.waitUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(opened, func(r *request) bool { return !r.isFinished && r.deliveryCount == 0 })
	})
	return slices.DeleteFunc(opened, func(r *request) bool { return r.isFinished })
}

func (s *script) getRunningRouter(index int) *router {
	running := slices.DeleteFunc(slices.Clone(s.routers), func(r *router) bool { return !r.isRunning() || r.isPaused() })
	return running[index%len(running)]
}

func (s *script) closeStreams(streams []*request) {
	for _, stream := range streams {
		stream.router.abortRequest(stream)
	}
	s.runFor(10 * time.Millisecond)
}

func (s *script) requireOpen(streams []*request) {
	s.t.Helper()
	for _, stream := range streams {
		require.True(s.t, stream.stream.isOpenInApp, "stream %d was cut with %v", stream.id, stream.code)
	}
}

// sendRequest returns a short request after its result.
func (s *script) sendRequest() *request {
	sent := s.getRunningRouter(0).startRequest(&request{service: s.service, duration: time.Millisecond})
	s.waitUntil(time.Minute, func() bool { return sent.isFinished })
	return sent
}

// measureOutage returns the time until a request succeeds.
func (s *script) measureOutage() time.Duration {
	start := s.now
	s.waitUntil(2*time.Minute, func() bool { return s.sendRequest().code == failure.None })
	s.t.Logf("first success after %v of simulated time", s.now-start)
	return s.now - start
}

func (s *script) waitUntil(timeout time.Duration, isDone func() bool) {
	s.t.Helper()
	require.True(s.t, s.runUntil(timeout, isDone), "the condition is false after %v", timeout)
}

func (s *script) waitForState(h *host, state membership.State) {
	s.t.Helper()
	s.waitUntil(time.Minute, func() bool { return s.store.current.findNode(h.name).State == state })
}

func (s *script) deployAndWait(settings settings) {
	s.t.Helper()
	s.deployService(s.service, settings)
	s.waitUntil(15*time.Second, s.service.isAcknowledged)
}

// isolateHost blocks both directions until the returned function runs or the test ends.
func (s *script) isolateHost(h *host, peers []*machine) (unblock func()) {
	unblock = blockPaths([]*machine{h.machine}, peers, false)
	s.repairs = append(s.repairs, unblock)
	return unblock
}

func (s *script) cutPower(m *machine, crash, start func()) {
	crash()
	m.hasPower = false
	s.repairs = append(s.repairs, start)
}

// recordMessages lets escrow messages pass, and returns a function that delivers a second copy of each.
func (s *script) recordMessages() (replay func()) {
	var deliveries []func()
	s.interceptMessage = func(_ escrow.Envelope, deliver func()) bool {
		deliveries = append(deliveries, deliver)
		return false
	}
	return func() {
		s.interceptMessage = nil
		require.NotEmpty(s.t, deliveries)
		for _, deliver := range deliveries {
			deliver()
		}
	}
}
