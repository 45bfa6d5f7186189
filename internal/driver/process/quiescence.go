//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/driver/sandbox"
)

const (
	idleSampleInterval = 2 * time.Millisecond
	// shortIdleSampleCount spans a handover between two threads, or between the app and its egress relay.
	shortIdleSampleCount = 3
	// longIdleSampleCount also spans short sleeps between the steps of a boot. No request waits for it.
	longIdleSampleCount = 20
	// maxUnprovenSampleCount bounds the further idle samples of an app whose timers fire between any two.
	maxUnprovenSampleCount = 4
)

var (
	errUsingCPU         = errors.New("using the CPU or the disk")
	errTransferringData = errors.New("transferring data")
)

// waitUntilQuiescent returns nil after idleSampleCount consecutive samples in
// which the app has no runnable thread and no outbound I/O in progress. If ctx
// ends first, the error completes the phrase "the app was still".
//
// A sample reads the threads in turn, and misses work that passes to a thread that it has already read.
// So the samples continue until no thread has blocked since the previous one, up to maxUnprovenSampleCount or longIdleSampleCount.
func waitUntilQuiescent(ctx context.Context, box *sandbox.Sandbox, idleSampleCount int) error {
	sampler := workSampler{sandbox: box, eventCount: box.ReadEgressActivity().EventCount}
	return waitForIdleSamples(ctx, sampler.findWork, box.CountVoluntarySwitches, idleSampleCount)
}

func waitForIdleSamples(ctx context.Context, findWork func() error, countSwitches func() int, idleSampleCount int) error {
	startTime, lastWork := time.Now(), errUsingCPU
	switchCount, unprovenCount := 0, 0
	for idleCount, interval := 0, idleSampleInterval; idleCount < longIdleSampleCount; {
		select {
		case <-ctx.Done():
			return lastWork
		case <-time.After(interval):
		}
		if work := findWork(); work != nil {
			idleCount, interval, lastWork = 0, computePollInterval(startTime), work
		} else {
			idleCount, interval = idleCount+1, idleSampleInterval
		}
		if idleCount >= idleSampleCount-1 {
			previousCount := switchCount
			switchCount = countSwitches()
			if idleCount >= idleSampleCount {
				if switchCount == previousCount || unprovenCount == maxUnprovenSampleCount {
					return nil
				}
				unprovenCount++
			}
		}
	}
	return nil
}

type workSampler struct {
	sandbox    *sandbox.Sandbox
	eventCount uint64 // of the egress activity at the previous sample
}

// findWork describes what the app is doing, or returns nil.
func (s *workSampler) findWork() error {
	activity, previousEventCount := s.sandbox.ReadEgressActivity(), s.eventCount
	s.eventCount = activity.EventCount
	if len(activity.AwaitedDestinations) > 0 {
		return fmt.Errorf("waiting for a reply from %s", activity.AwaitedDestinations[0])
	}
	if activity.EventCount != previousEventCount {
		return errTransferringData
	}
	if s.sandbox.HasWorkingThread() {
		return errUsingCPU
	}
	return nil
}
