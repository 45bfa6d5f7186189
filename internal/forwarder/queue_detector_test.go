package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueDetectorTellsQueuedFromSlowRequests(t *testing.T) {
	for name, test := range map[string]struct {
		// computeMillis returns the response time of a request. One starts each millisecond.
		computeMillis func(index int) int
		expectsQueue  bool
	}{
		"twice the capacity":              {func(index int) int { return 20 + index }, true},
		"a limited queue":                 {func(index int) int { return 20 + min(index, 200) }, true},
		"slow requests after a fast one":  {func(index int) int { return 1 + 4000*min(index, 1) }, false},
		"fast and slow routes":            {func(index int) int { return 1 + 4000*(index%2) }, false},
		"widely distributed times":        {func(index int) int { return 1 + index*733%2000 }, false},
		"long polls join steady requests": {func(index int) int { return 20 + 4000*(index%2)*min(index/1000, 1) }, false},
	} {
		var detector QueueDetector
		endings, hasSeenQueue := map[int][]func(){}, false
		for index := range 10_000 {
			for _, end := range endings[index] {
				end()
			}
			millis, isReference := test.computeMillis(index), detector.beginRequest()
			endings[index+millis] = append(endings[index+millis], func() { detector.endRequest(isReference, time.Duration(millis)*time.Millisecond) })
			hasSeenQueue = hasSeenQueue || detector.HasQueue()
		}
		require.Equal(t, test.expectsQueue, hasSeenQueue, name)
		require.Equal(t, test.expectsQueue, detector.HasQueue(), name)
	}
}
