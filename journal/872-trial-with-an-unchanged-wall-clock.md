# 872: A trial with an unchanged wall clock ruled out timer I/O

**Found by** the `sleepers` tester, from the code.

**Cause.** An app that compares file times with the wall clock, as gunicorn 20 does, loses a process in the sleep trial. The trial is then repeated with only the monotonic clock ahead. A renewal that checks a wall-clock expiry does nothing in it, so `HasTimerIO` stayed false, and a first request did not wait for that renewal.

**Fix.** That trial sets `hasTimerIO`, since it cannot rule it out.

**Test.** `TestTrialWithAnUnchangedWallClockRulesOutNoTimerIO` checks the flag, and `TestFirstRequestFollowsTheWorkOfOverdueTimers` its effect.

**Cost.** Most gunicorn 20 services wake about 45 ms later, as clones and as resumed instances. The `shutdowns` tester deployed a minimal WSGI app ten times with `gunicorn -w 2`, at a load average of about 50, and took each service's median of seven wakes.
At 2f223eb, eight services took 57 to 67 ms and two took 19 and 20, against 15 to 19 at 2c3da80 and 16 to 23 at 2161006. This fix's commit slowed nine of ten services, and its parent none of ten, though one of 17 in another count.
Such a wake waits for `Sandbox.Resumed` and for quiescence; which of them takes the time was not measured. Equal deploys differ, so the first trial probably sees the lost worker only some of the time. If so, this fix misses the fast services.
