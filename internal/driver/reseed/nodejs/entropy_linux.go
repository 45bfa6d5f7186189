package nodejs

import (
	_ "embed"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// EntropyTracker is a CommonJS module that each thread of an app must load before the app's code.
//
//go:embed entropy_tracker.js
var EntropyTracker []byte

// entropyRecordMarker starts each record of EntropyTracker. The record's kind, a space and a value follow.
const entropyRecordMarker = "\xffcirrus-entropy:"

// findEntropyUse reports a call of a random function of node:crypto, and a thread whose calls are unknown.
// No search can find what the app has derived from the result. A seed from Math.random or a clock is missed.
func (h heap) findEntropyUse() {
	const mainThreadID = "0"
	threadIDs, isTracked := []string{mainThreadID}, map[string]bool{}
	var records []string
	for address := range h.FindBytes([]byte(entropyRecordMarker)) {
		records = memory.AppendResult(h.Space, records, h.ReadString(address+uint64(len(entropyRecordMarker))))
	}
	for _, record := range records {
		switch kind, value, _ := strings.Cut(record, " "); kind {
		case "thread":
			threadIDs = append(threadIDs, value)
		case "tracked":
			isTracked[value] = true
		case "call":
			if function, path, _ := strings.Cut(value, " "); path == "" {
				h.ReportHazard("the app called %q of node:crypto before the snapshot", function)
			} else {
				h.ReportHazard("%q called %q of node:crypto before the snapshot", path, function)
			}
		}
	}
	for _, threadID := range threadIDs {
		if !isTracked[threadID] {
			h.ReportHazard("a thread runs without the preload in NODE_OPTIONS, so its use of node:crypto is unknown")
		}
	}
}
