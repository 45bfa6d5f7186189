package promise

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
)

func TestRefusalsEndWithinTheFailoverTime(t *testing.T) {
	convertToTime := func(seconds int64) time.Time { return time.Unix(0, convertTime(seconds)) }
	// The fault of host-1 starts at 100. The cap is 1.
	for name, test := range map[string]struct {
		extend            func(*script)
		lastExplainedTime int64
	}{
		"no slot in use":          {func(*script) {}, 114},
		"request that had ended":  {func(s *script) { s.addStream(95, 97, "host-1") }, 114},
		"request that moved":      {func(s *script) { s.addStream(101, 102, "host-2") }, 114},
		"request that was queued": {func(s *script) { s.addRefusal(113, "unavailable") }, 115},
		"cut stream":              {func(s *script) { s.addResponse(95, 106, history.Broken) }, 143},
		"request that was lost":   {func(s *script) { s.addError(106, 502, "host_lost", "unknown") }, 143},
		"abandoned request":       {func(s *script) { s.addOperation(100, 101, history.Aborted) }, 143},
		"two hosts":               {func(s *script) { s.Faults[0].FailedHosts = listHosts(1, 2) }, 143},
		"another router":          {func(s *script) { s.Faults[0].FailedRouters = []string{"second"} }, 143},
		"router that has restarted": {func(s *script) {
			s.Faults = append(s.Faults, Fault{Start: convertToTime(10), End: convertToTime(11), FailedRouters: []string{"second"}})
		}, 143},
		"unknown repair time": {func(s *script) { s.Faults[0].End = convertToTime(200) }, 153},
		"late repair":         {func(s *script) { s.Faults[0].RepairTime, s.Faults[0].End = convertToTime(190), convertToTime(200) }, 114},
		"early repair":        {func(s *script) { s.Faults[0].RepairTime, s.Faults[0].End = convertToTime(112), convertToTime(120) }, 135},
	} {
		for _, code := range []string{"unavailable", "concurrency_limit"} {
			for delay := range int64(2) {
				s := newClusterScript(1)
				s.Faults = []Fault{{Start: convertToTime(100), FailedHosts: listHosts(1, 1)}}
				test.extend(s)
				s.addRefusal(test.lastExplainedTime+delay, code)
				require.Equal(t, delay == 0, len(s.listViolations(t)) == 0, "%s: %s at %d", name, code, test.lastExplainedTime+delay)
			}
		}
	}
}
