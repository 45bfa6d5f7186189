# 1132: A host was ready although it had not replaced its snapshots

**Found by** reading the code, and then reproduced. After a change of compatibility class with 2 MiB free, `/readyz` answered 200 and the service 503. A rolling upgrade would have gone on to delete the other replicas' snapshots.

**Cause.** Readiness waited for the first attempt at each snapshot, whatever its result. A restart also forgot the change of class.

**Fix.** A snapshot that awaits a retry keeps the host unready, unless its app failed to boot or its artifact is missing: the upgrade of the next host cannot wait for those. The emptied directory of the old class stays until the replacement is complete.

**Tests.** `TestSnapshotStaysPendingOnlyAfterAFailureOfThePlatform`, `TestClassChangeOutlastsRestartsUntilItIsComplete`.

**Cost.** After space is freed, readiness waits for the next retry, up to 15 minutes, or for a restart.
