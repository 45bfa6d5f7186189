package instances

import (
	"log/slog"
	"time"
)

// A saturated app with costly requests would starve the host process, which every other service
// needs, so instances then get saturatedCPUWeight. With cheap requests the host process is
// itself the bottleneck, and a low weight only reduces goodput. See journal/197-flood-neighbors.md.
const (
	saturatedCPUWeight = 1.0 / 8
	costlyRequestTime  = 250 * time.Microsecond
	costSampleInterval = 500 * time.Millisecond
	cpuTimeResolution  = 20 * time.Millisecond
)

// costSampler measures the CPU time per request of one instance.
type costSampler struct {
	nextSampleTime, cpuTime time.Duration
	requestCount            int64
}

// sampleIsCostly judges the interval since the previous sample. It is false between samples.
func (c *costSampler) sampleIsCostly(readCPUTime func() time.Duration, requestCount int64, now time.Duration) bool {
	if now < c.nextSampleTime {
		return false
	}
	previous := *c
	*c = costSampler{now + costSampleInterval, readCPUTime(), requestCount}
	return c.cpuTime-previous.cpuTime > cpuTimeResolution+time.Duration(requestCount-previous.requestCount)*costlyRequestTime
}

func (s *Shell) updateCPUWeight(previousWeight float64, hasCostlySaturation bool) (weight float64) {
	if weight = 1; hasCostlySaturation {
		weight = saturatedCPUWeight
	}
	if weight != previousWeight {
		if err := s.config.Driver.SetCPUWeight(weight); err != nil {
			slog.Warn("cannot set the CPU weight of instances", "weight", weight, "error", err)
			return previousWeight // An overloaded host may be out of descriptors, so the next call tries again.
		}
	}
	return weight
}
