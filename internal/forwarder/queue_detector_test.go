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
		// lastLimitedSecond is zero if there is never a limit.
		lastLimitedSecond int
	}{
		"twice the capacity":              {func(index int) int { return 20 + index }, 39},
		"a limited queue":                 {func(index int) int { return 20 + min(index, 200) }, 39},
		"a queue that has ended":          {func(index int) int { return max(20, (500-index/2)*min(index/100, 1)) }, 32},
		"slow requests after a queue":     {func(index int) int { return max(1000, (3000-index/2)*min(index/100, 1)) }, 6},
		"slow requests after a fast one":  {func(index int) int { return 1 + 4000*min(index, 1) }, 0},
		"fast and slow routes":            {func(index int) int { return 1 + 4000*(index%2) }, 0},
		"widely distributed times":        {func(index int) int { return 1 + index*733%2000 }, 0},
		"long polls join steady requests": {func(index int) int { return 20 + 4000*(index%2)*min(index/1000, 1) }, 0},
	} {
		var detector QueueDetector
		endings, lastLimitedSecond := map[int][]func(){}, 0
		for index := range 40_000 {
			for _, end := range endings[index] {
				end()
			}
			millis, isReference := test.computeMillis(index), detector.beginRequest()
			endings[index+millis] = append(endings[index+millis], func() { detector.endRequest(isReference, time.Duration(millis)*time.Millisecond) })
			if detector.CheckNeedsLimit(len(endings[index]) > 0, time.Duration(index)*time.Millisecond) {
				lastLimitedSecond = index / 1000
			}
		}
		require.Equal(t, test.lastLimitedSecond, lastLimitedSecond, name)
	}
}
