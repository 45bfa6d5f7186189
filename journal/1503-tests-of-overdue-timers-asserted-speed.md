# 1503: Tests of overdue timers asserted speed

**Found by** a reviewer. No failure was observed.

**Cause.** Two tests required a renewed token, although a wake waits only 3 s and a renewal can take longer under overload. The known-bug case needed its request to arrive within a sleep of 10 s.

**Fix.** A case is repeated, for at most five wakes, if its token is expired after a wake of at least the documented 3 s, which the test states separately from `overdueWorkTimeout`. One wake must have a renewed token. The known-bug case sleeps for 600 s.

**Failed attempt.** The first version accepted an expired token after any wake of 3 s, so a slow restore without the wait passed.

**Tests.** `TestFirstRequestFollowsTheWorkOfOverdueTimers`, `TestWakeWaitsForAShortStepOfAThreadThatWasSavedJustBeforeItsRun`.

**Cost.** Five consecutive renewals of over 3 s still fail a case.
