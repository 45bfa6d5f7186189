package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrackersTellQueuedFromSlowRequests(t *testing.T) {
	for name, test := range map[string]struct {
		// computeMillis returns the response time of a request. One starts each millisecond.
		computeMillis func(index int) int
		expectsDelay  bool
	}{
		"twice the capacity":              {func(index int) int { return 20 + index }, true},
		"slow requests after a fast one":  {func(index int) int { return 1 + 4000*min(index, 1) }, false},
		"a rare fast route":               {func(index int) int { return 1 + 4000*min(index%1500, 1) }, false},
		"fast and slow routes":            {func(index int) int { return 1 + 4000*(index%2) }, false},
		"widely distributed times":        {func(index int) int { return 1 + index*733%2000 }, false},
		"long polls join steady requests": {func(index int) int { return 20 + 4000*min(index%20, index/1000, 1) }, false},
	} {
		endpoint := NewEndpoint(nil, ProtocolHTTP1, &BaselineTracker{})
		endings, wasDelayed := map[int][]func(){}, false
		for index := range 20_000 {
			for _, end := range endings[index] {
				end()
			}
			millis, now := test.computeMillis(index), time.Duration(index)*time.Millisecond
			ticket := endpoint.beginRequest(now)
			endings[index+millis] = append(endings[index+millis], func() { endpoint.endRequest(ticket, time.Duration(millis)*time.Millisecond, true) })
			wasDelayed = wasDelayed || endpoint.ComputeQueueDelay(now) > 100*time.Millisecond+endpoint.baseline.ComputeBaseline(now).MeanTime*5/4
		}
		require.Equal(t, test.expectsDelay, wasDelayed, name)
	}
}

func TestCanceledRequestOvertakesNothing(t *testing.T) {
	endpoint := NewEndpoint(nil, ProtocolHTTP1, &BaselineTracker{})
	endpoint.beginRequest(0)
	endpoint.endRequest(endpoint.beginRequest(0), 0, false)
	require.Equal(t, 1, endpoint.CountQueued())
	require.Equal(t, time.Second, endpoint.ComputeQueueDelay(time.Second))
	endpoint.endRequest(endpoint.beginRequest(0), 0, true)
	require.Zero(t, endpoint.CountQueued())
}
