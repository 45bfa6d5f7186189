# 872: A trial with an unchanged wall clock ruled out timer I/O

**Found by** the `sleepers` tester, from the code.

**Cause.** An app that compares file times with the wall clock, as gunicorn 20 does, loses a process in the sleep trial. The trial is then repeated with only the monotonic clock ahead. A renewal that checks a wall-clock expiry does nothing in it, so `HasTimerIO` stayed false, and a first request did not wait for that renewal.

**Fix.** That trial sets `hasTimerIO`, since it cannot rule it out.

**Test.** `TestTrialWithAnUnchangedWallClockRulesOutNoTimerIO` checks the flag, and `TestFirstRequestFollowsTheWorkOfOverdueTimers` its effect.

**Cost.** Each wake of such an app waits for quiescence, which takes at least three samples of 2 ms.
