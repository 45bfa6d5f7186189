# 1001: A pause of over 30 s lost a host's suspended instances

**Found by** the `audit` tester.

**Cause.** The host stopped them as soon as it continued, before it had a new lease. The driver refused with `ErrSurvivalExpired`, which counted as a failed resume although the image was intact. Fencing requires only that nothing runs without a lease.

**Fix.** The stop shuts down the kept connections at once and retries as in [1000](1000-full-memory-lost-suspended-instance.md). In a cluster whose host was paused for 45 s, the app then flushed its state.

**Tests.** `TestStopWaitsUntilTheHostCanResume`, `TestSuspendedInstanceOutlastsTheSurvivalDeadlineWithoutItsLocks`.

**Cost.** The shutdown of such a host takes 60 s longer if it cannot rejoin the cluster.
