package report

import (
	"slices"
	"testing"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

func TestFindOutages(t *testing.T) {
	// Request N of a service starts at time 10*(N+1) and takes 1. It fails if character N is "x".
	var records []*history.Record
	for service, results := range map[string]string{"recovered": ".xxx..x.", "down": "..xxx", "sporadic": "xx.xx."} {
		for index, result := range results {
			record := &history.Record{Service: service, Kind: workload.KindRequest, Outcome: history.Complete, StartTime: int64(10 * (index + 1))}
			record.EndTime = record.StartTime + 1
			if result == 'x' {
				record.Outcome = history.PlatformError
			}
			records = append(records, record)
		}
	}
	slices.Reverse(records)
	expected := []Outage{
		{Service: "recovered", StartTime: 20, EndTime: 51, FailureCount: 3, HasRecovered: true},
		{Service: "down", StartTime: 30, EndTime: 51, FailureCount: 3},
	}
	if actual := FindOutages(records); !slices.Equal(actual, expected) {
		t.Errorf("FindOutages returned %+v, expected %+v", actual, expected)
	}
}
