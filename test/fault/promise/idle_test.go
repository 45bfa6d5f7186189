package promise

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/test/fault/observe"
)

func TestIdleServiceRunsOnlyAStopOrABoot(t *testing.T) {
	// PID 7 starts at 120, and the service has been idle since 1.
	addSample := func(s *script, time, startTime int64) {
		s.addSample(time, "app-0")
		s.Observations[len(s.Observations)-1].Processes[0] = observe.Process{PID: 7, AppVersion: "app-0", StartTime: convertTime(startTime)}
	}
	for name, test := range map[string]struct {
		extend   func(*script)
		expected []Rule
	}{
		"stop within its timeout": {func(s *script) { addSample(s, 136, 120) }, nil},
		"stop after its timeout":  {func(s *script) { addSample(s, 137, 120) }, []Rule{UnreleasedInstance}},
		"reused PID":              {func(s *script) { addSample(s, 137, 130) }, nil},
		"long shutdown timeout":   {func(s *script) { s.Groups[0].Settings["shutdown-timeout"] = "55s"; addSample(s, 170, 120) }, nil},
		"boot after a fault":      {func(s *script) { s.addFault(Fault{}); addSample(s, 180, 120) }, nil},
		"long boot after a fault": {func(s *script) { s.addFault(Fault{}); addSample(s, 181, 120) }, []Rule{UnreleasedInstance}},
	} {
		s := newScript()
		s.addResponse(0, 1, history.Complete)
		addSample(s, 120, 120)
		test.extend(s)
		require.Equal(t, test.expected, s.listViolations(t), name)
	}
}

func TestProcessAgeExcludesTheTimeOfItsSandboxInThePool(t *testing.T) {
	// The sandbox starts at 10, and has no app at 120. The service has been idle since 1.
	for sampleTime, expected := range map[int64][]Rule{125: nil, 180: nil, 181: {UnreleasedInstance}} {
		s := newScript()
		s.addResponse(0, 1, history.Complete)
		s.addFault(Fault{})
		s.Observations = append(s.Observations, observe.Observation{Kind: observe.Sample, Time: convertTime(120)})
		for _, time := range []int64{125, sampleTime} {
			process := observe.Process{PID: 7, AppVersion: "app-0", StartTime: convertTime(10)}
			s.Observations = append(s.Observations, observe.Observation{Kind: observe.Sample, Time: convertTime(time), Processes: []observe.Process{process}})
		}
		require.Equal(t, expected, s.listViolations(t), "sample at %d", sampleTime)
	}
}
