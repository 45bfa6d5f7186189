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

func TestAttemptsEndAtTheFirstViolation(t *testing.T) {
	for _, violatingAttempt := range []int{1, maxAttemptCount, maxAttemptCount + 1} {
		recorder, attemptCount := &failureRecorder{TB: t}, 0
		ExpectInAnyAttempt(recorder, "example", func() error {
			if attemptCount++; attemptCount == violatingAttempt {
				return errors.New("status = 502, expected 200")
			}
			return nil
		})
		if attemptCount != min(violatingAttempt, maxAttemptCount) || recorder.hasFailed != (violatingAttempt > maxAttemptCount) {
			t.Errorf("violatingAttempt = %d: attemptCount = %d, hasFailed = %t", violatingAttempt, attemptCount, recorder.hasFailed)
		}
	}
}
