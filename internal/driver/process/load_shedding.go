//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
)

// Middleware that monitors the delay of an event loop takes the time asleep for overload.

// unroutedProbePath reaches an app's middleware, and probably none of its handlers.
const unroutedProbePath = "/.cirrus-probe"

// monitorSignatures are string literals of such Node packages, which a minifier keeps.
// A trial finds a monitor only if it covers a probed path.
var monitorSignatures = map[string]string{
	"toobusy-js":              "Maximum lag should be greater than 10ms",
	"overload-protection":     "At least one threshold (eventLoopDelay",
	"@fastify/under-pressure": "FST_UNDER_PRESSURE",
}

func findEventLoopMonitor(ctx context.Context, processes []checkpoint.StoppedProcess) (hazard, err error) {
	for _, process := range processes {
		space, err := memory.Open(ctx, process.HostPID)
		if err != nil {
			return nil, err
		}
		for name, signature := range monitorSignatures {
			if path.Base(space.Executable) != "node" {
				break
			}
			// V8 stores a source file with any other character than ASCII as UTF-16.
			for range space.FindBytes([]byte(signature), []byte(strings.Join(strings.Split(signature, ""), "\x00"))) {
				hazard = fmt.Errorf("the app uses %s, which takes the time asleep for overload", name)
			}
		}
		if _, err := space.Close(); err != nil || hazard != nil {
			return hazard, err
		}
	}
	return nil, nil
}

// findLoadShedding returns a hazard if a first request for one of paths fails only after a sleep.
// wallOffset is that of the trial that the app has passed.
func (t sleepTrial) findLoadShedding(ctx context.Context, wallOffset time.Duration, paths []string) (hazard, err error) {
	probePaths := func(monotonicOffset, wallOffset time.Duration) (statuses []statusError, err error) {
		err = t.inspectWake(ctx, monotonicOffset, wallOffset, func(app *instance) {
			for _, path := range paths {
				statuses = append(statuses, app.probeFailure(ctx, path))
			}
		})
		return statuses, err
	}
	statuses, err := probePaths(trialTimeAsleep, wallOffset)
	if err != nil || slices.Max(statuses) == 0 {
		return nil, err
	}
	// The real time since the checkpoint can already count as overload. The offset is truncated to seconds.
	baseline, err := probePaths(noSleepOffset, time.Until(time.Unix(0, t.source.metadata.Realtime))-2*time.Second)
	if err != nil {
		return nil, err
	}
	for index, status := range statuses {
		if status != 0 && status != baseline[index] {
			return fmt.Errorf("the app answers with %w after a long sleep, as overload protection that measures event loop delay does", status), nil
		}
	}
	return nil, nil
}

// probeFailure returns the status of GET path if it is a failure other than 404, and otherwise zero. A handler
// that needs an outbound connection never responds, so the wait ends once the instance is idle after minProbeWait.
func (i *instance) probeFailure(ctx context.Context, path string) statusError {
	const minProbeWait = time.Second
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(minProbeWait, func() {
		_ = i.waitForCatchUp(ctx) // findTimerHazard judges an app that stays busy
		cancel()
	}).Stop()
	status, _ := errors.AsType[statusError](i.newClient().sendRequest(ctx, http.MethodGet, path))
	if status == http.StatusNotFound {
		return 0
	}
	return status
}
