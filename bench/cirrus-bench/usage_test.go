package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/target"
)

func TestMemoryPerStreamIgnoresSlackSpikesAndLaterRelease(t *testing.T) {
	const streamCount, slackCount, bytesPerStream = 100, 20, 3000
	var records []*history.Record
	var samples []usageSample
	for index := range int64(streamCount) {
		records = append(records, &history.Record{MessageCount: 1, FirstByteTime: index, EndTime: 3 * streamCount})
		samples = append(samples, usageSample{time: index + 1, Usage: target.Usage{AnonymousBytes: max(index, slackCount) * bytesPerStream}})
	}
	samples[streamCount-2].AnonymousBytes *= 10
	samples = append(samples, usageSample{time: 2 * streamCount})
	require.InDelta(t, bytesPerStream, fitBytesPerStream(samples, records), 1)
}
