// Package preload has the scripts that record a Node or Python app's use of entropy, and reads their records.
// No search can find what an app has derived from a random value, so any use before the snapshot is a hazard.
package preload

import (
	_ "embed"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

var (
	// NodeTracker is a CommonJS module that each thread of an app must load before the app's code.
	//
	//go:embed entropy_tracker.js
	NodeTracker []byte
	// PythonTracker is a module that an interpreter must import before the app's code.
	//
	//go:embed entropy_tracker.py
	PythonTracker []byte
)

// recordMarker starts each record of a tracker. The record's kind, a space and a value follow.
const recordMarker = "\xffcirrus-entropy:"

// FindEntropyUse reports a recorded call, and a thread whose calls are unknown.
// preloadLocation is what should have loaded the tracker. A seed from a clock is missed.
func FindEntropyUse(space *memory.Space, preloadLocation string) {
	const mainThreadID = "0"
	threadIDs, isTracked := []string{mainThreadID}, map[string]bool{}
	var records []string
	for address := range space.FindBytes([]byte(recordMarker)) {
		records = memory.AppendResult(space, records, space.ReadString(address+uint64(len(recordMarker))))
	}
	for _, record := range records {
		switch kind, value, _ := strings.Cut(record, " "); kind {
		case "thread":
			threadIDs = append(threadIDs, value)
		case "tracked":
			isTracked[value] = true
		case "call":
			if function, path, _ := strings.Cut(value, " "); path == "" {
				space.ReportHazard("the app called %q before the snapshot", function)
			} else {
				space.ReportHazard("%q called %q before the snapshot", path, function)
			}
		}
	}
	for _, threadID := range threadIDs {
		if !isTracked[threadID] {
			space.ReportHazard("a thread runs without the preload in %s, so its use of random values is unknown", preloadLocation)
		}
	}
}
