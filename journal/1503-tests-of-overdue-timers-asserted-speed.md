# 1503: Tests of overdue timers asserted speed

**Found by** a reviewer. No failure was observed.

**Cause.** Two tests required a renewed token, although a wake waits only 3 s and a renewal can take longer under overload. The known-bug case needed its request to arrive within a sleep of 10 s.

**Fix.** An expired token is accepted only after a wake of at least the documented 3 s, which the test states separately from `overdueWorkTimeout`. The known-bug case sleeps for 600 s.

**Tests.** `TestFirstRequestFollowsTheWorkOfOverdueTimers`, `TestWakeWaitsForAShortStepOfAThreadThatWasSavedJustBeforeItsRun`.

**Cost.** A case whose wake takes 3 s for another reason checks nothing in that run.
