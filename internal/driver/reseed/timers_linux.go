package reseed

import (
	"context"

	"cirrus.example/cirrus/internal/driver/reseed/hotspot"
	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
)

// FindFixedRateTimer returns a hazard if a JVM has a timer that would replay the ticks that it misses during a sleep.
func FindFixedRateTimer(ctx context.Context, processes []checkpoint.StoppedProcess) (hazard, err error) {
	for _, process := range processes {
		if found, err := memory.Search(ctx, process.HostPID, hotspot.FindFixedRateTimers); err != nil || found.Hazard != nil {
			return found.Hazard, err
		}
	}
	return nil, nil
}
