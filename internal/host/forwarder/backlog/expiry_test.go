package backlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// recordedRequest sends true when it starts, and false when it is returned.
type recordedRequest chan<- bool

func (recordedRequest) IsPending() bool { return true }

func (r recordedRequest) Start() { r <- true }

func (r recordedRequest) ReturnToRouter() bool {
	r <- false
	return true
}

func TestExpiredRequestsDoNotWaitForTheStartsOfOtherServices(t *testing.T) {
	const floodCount, lightCount = 1000, MaxStartsPerRound
	loops, err := reactor.NewGroup(1)
	require.NoError(t, err)
	defer loops.Close()
	loop, events := loops.Loops()[0], make(chan bool, floodCount+lightCount)
	queue := NewQueue(loop)
	queue.isRoundPosted = true // the test starts the first round
	pushed := make(chan struct{})
	loop.Post(func() {
		for range floodCount {
			queue.Push("flood", recordedRequest(events))
		}
		for range lightCount {
			queue.Push("light", recordedRequest(events))
		}
		close(pushed)
	})
	<-pushed
	time.Sleep(2 * limiter.TargetDelay)
	loop.Post(func() { loop.Post(queue.runRound) })
	for index := range floodCount + lightCount {
		require.Equal(t, index >= floodCount-MaxStartsPerRound, <-events, "event %d", index)
	}
}

func TestFirstRoundStartsTheOldestRequestsOfABurst(t *testing.T) {
	const requestCount = 600
	loops, err := reactor.NewGroup(1)
	require.NoError(t, err)
	defer loops.Close()
	loop, results := loops.Loops()[0], make([]chan bool, requestCount)
	queue := NewQueue(loop)
	// Loop.Now is constant within an iteration, so no stall can make a request expire.
	loop.Call(func() {
		for index := range results {
			results[index] = make(chan bool, 1)
			queue.Push("burst", recordedRequest(results[index]))
		}
		queue.runRound()
	})
	for index, result := range results[:minStartsPerRound] {
		require.True(t, <-result, "request %d was returned to the router", index)
	}
}
