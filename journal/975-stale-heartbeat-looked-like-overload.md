# 975: A trial's stale heartbeat looked like overload

**Found by** a tester's lead: nginx above gunicorn 20 was not suspended.

**Cause.** The probe for overload protection always ran with the wall clock ahead. File times do not follow it, so the supervisor killed its workers, and the proxy answered 502.

**Fix.** The probe uses the wall clock of the trial that the app has passed ([974](974-puma-killed-a-worker-at-the-wake.md)).

**Test.** `TestStaleHeartbeatOfATrialIsNotTakenForOverload`, with a model of that pair. nginx itself was not run.

**Cost.** In such an app, the probe misses an overload monitor that reads only the wall clock.
