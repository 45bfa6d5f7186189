//go:build linux

package process

import (
	"context"
	"fmt"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	// defaultMaxPauseDuration is below the 30 s after which gunicorn aborts a worker that has sent no heartbeat.
	defaultMaxPauseDuration = 20 * time.Second
	// defaultCheckpointTimeout is the timeout of killIfUnstoppable.
	defaultCheckpointTimeout = time.Minute
)

// checkPause fails a slow save that paused its app at startTime. The app then continues.
func (d *Driver) checkPause(startTime time.Time) error {
	if time.Since(startTime) > d.maxPauseDuration {
		return fmt.Errorf("the checkpoint took longer than %v", d.maxPauseDuration)
	}
	return nil
}

// killIfUnstoppable calls kill once a checkpoint has waited timeout for a thread to stop, which nothing else
// can interrupt. A slow disk or a pause of the host does not count. It returns when ctx ends.
func killIfUnstoppable(ctx context.Context, box *sandbox.Sandbox, timeout time.Duration, kill context.CancelCauseFunc) {
	const maxSampleCount = 20
	ticks := time.Tick(timeout / maxSampleCount)
	var previous traceeProgress
	for sampleCount := 0; sampleCount < maxSampleCount; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		sampleCount++
		current, isFound := findUnstoppedTracee(box)
		if !isFound || current != previous {
			sampleCount = 0
		}
		previous = current
	}
	kill(fmt.Errorf("a thread of the app did not stop within %v", timeout))
}

// traceeProgress changes at each stop of a thread.
type traceeProgress struct{ threadID, switchCount int }

// findUnstoppedTracee returns a live thread that has a tracer and is not in a tracing stop.
func findUnstoppedTracee(box *sandbox.Sandbox) (found traceeProgress, isFound bool) {
	visitProcesses(box, func(process appProcess) bool {
		threadIDs, _ := procfs.ListNumbers(process.pid, "task") // fails if the process has ended
		for _, threadID := range threadIDs {
			status, err := procfs.ReadFields(threadID, "status")
			if err != nil || status.GetInt("TracerPid") == 0 {
				continue
			}
			if state := strings.Join(status.GetAll("State"), ""); !strings.HasPrefix(state, "t") && !strings.HasPrefix(state, "Z") {
				found, isFound = traceeProgress{threadID, status.GetInt("voluntary_ctxt_switches")}, true
			}
		}
		return !isFound
	})
	return found, isFound
}
