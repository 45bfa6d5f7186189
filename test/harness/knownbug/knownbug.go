// Package knownbug marks the assertions that fail because of an open bug. docs/known-issues.md lists the bugs.
//
// A test sets up with ordinary assertions, which fail it as usual, and passes only the result of the
// bug's own assertion to this package.
package knownbug

import "testing"

const maxAttemptCount = 20

// Expect takes the result of an assertion that the bug always breaks. It fails the test if violation is
// nil, so that the fix of the bug also turns the test into an ordinary one.
func Expect(t testing.TB, description string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known bug %q did not occur: assert the correct behavior, and remove the bug from docs/known-issues.md", description)
		return
	}
	ExpectIntermittent(t, description, violation)
}

// ExpectInAnyAttempt is Expect for a bug that a stall of the machine can hide. It calls runAttempt
// until that returns a violation, at most maxAttemptCount times.
func ExpectInAnyAttempt(t testing.TB, description string, runAttempt func() error) {
	t.Helper()
	violation := runAttempt()
	for attemptCount := 1; violation == nil && attemptCount < maxAttemptCount; attemptCount++ {
		t.Logf("known bug %q: no violation in attempt %d", description, attemptCount)
		violation = runAttempt()
	}
	Expect(t, description, violation)
}

// ExpectIntermittent only logs violation. It is for a bug that is absent on some machines.
func ExpectIntermittent(t testing.TB, description string, violation error) {
	t.Helper()
	t.Logf("known bug %q: violation in this run: %v", description, violation)
}
