//go:build linux

package process

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleSamplesNeedProofUpToABound(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ busyPeriod, lastSwitchIndex, expectedSampleCount int }{
		"idle app":                   {100, 0, 3},
		"work that the samples miss": {100, 4, 5},
		"timer between any two":      {6, 100, 10},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			sampleCount := 0
			findWork := func() error {
				if sampleCount++; sampleCount == 50 {
					cancel()
				}
				if sampleCount%test.busyPeriod == 0 {
					return errUsingCPU
				}
				return nil
			}
			countSwitches := func() int { return min(sampleCount, test.lastSwitchIndex) }
			require.NoError(t, waitForIdleSamples(ctx, findWork, countSwitches, shortIdleSampleCount))
			require.Equal(t, test.expectedSampleCount, sampleCount)
		})
	}
}
