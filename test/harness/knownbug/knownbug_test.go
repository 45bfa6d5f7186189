package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAnAbsentDeterministicBugFails(t *testing.T) {
	violation := errors.New("status = 502, expected 200")
	for name, test := range map[string]struct {
		expect          func(testing.TB, string, error)
		violation       error
		expectedFailure bool
	}{
		"present":              {Expect, violation, false},
		"absent":               {Expect, nil, true},
		"intermittent present": {ExpectIntermittent, violation, false},
		"intermittent absent":  {ExpectIntermittent, nil, false},
	} {
		recorder := &failureRecorder{TB: t}
		test.expect(recorder, name, test.violation)
		if recorder.hasFailed != test.expectedFailure {
			t.Errorf("%s: hasFailed = %t, expected %t", name, recorder.hasFailed, test.expectedFailure)
		}
	}
}
