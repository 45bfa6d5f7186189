package publicapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func TestReturningHostSendsEntriesThatBelongToTheTail(t *testing.T) {
	var entries []*cirrusv1.LogEntry
	for second := range int64(10) {
		entries = append(entries, &cirrusv1.LogEntry{Host: "host", Time: &timestamppb.Timestamp{Seconds: second}})
	}
	for name, test := range map[string]struct{ tailLength, unusedTailLength, expectedFirstIndex int }{
		"full tail":   {100, 0, 3},
		"short tail":  {2, 0, 6},
		"unused tail": {100, 7, 1},
	} {
		reader := &logReader{
			tailLength: test.tailLength, unusedTailLength: test.unusedTailLength, oldestTailTime: time.Unix(3, 0), tailTime: time.Unix(8, 0),
			lastTimes: map[string]*timestamppb.Timestamp{}, hasMissedTail: map[string]bool{"host": true}, isUnreachable: map[string]bool{},
		}
		require.Equal(t, entries[test.expectedFirstIndex:], reader.applyBatch(logBatch{host: "host", entries: entries}).Entries, name)
	}
}
