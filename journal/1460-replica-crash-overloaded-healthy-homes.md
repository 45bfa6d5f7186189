# 1460: A replica's crash overloaded healthy homes

**Found by** the `resumes` tester, on three hosts with one CPU each and 54 suspended services. After one host's crash, each resume became a boot. The home's wake queue overflowed: about five wakes got 503, and eight booted on another replica before the home's instance had stored its data (2 of 2 runs).

**Cause: a failed attempt.** [Entry 1110](1110-lost-start-notice-kept-a-stale-instance.md) stopped a suspended instance unless each replica answered a query. Process IDs and exit reports extended that to a replica that had restarted. A home cannot tell a crash from a partition, so one ordinary fault lost updates, to prevent a loss that needs a partition. A replica of the last release never answers either, and two builds from source report the same version.

**Fix.** Only an answer stops the instance. That alone left a wait of 1 s for each wake, so a wake now waits 200 ms. After that timeout, no wake waits for the host until it answers a query that the home repeats each second. Dead hosts are not queried. The process IDs, the exit reports and the successor's wait for the whole shutdown are deleted.

**Not tried.** Refusing a resume only after a possible failover needs evidence from each router.

**Tests.** `TestFailedReplicaDelaysAtMostOneResume`. `TestWakeDoesNotOvertakeADelayedStartNotice` now ends each partition before the wake. `TestSuspendedInstanceResumesAfterAReplicasCrash` kills a real host, and fails at the commit before the fix.

Five parts of the fix were disabled one at a time. The unit tests caught four: the resume without an answer, the single wait, the skipping of dead hosts and the repeated query. A wait of 1 s passed, because the test derived its expectation from the constant. It now expects 200 ms.

**Cost.** The first wakes after a replica's failure wait up to 200 ms. Two bugs are open again, and marked as known: `TestWakeDoesNotMissAStartOnAnUnreachableHost` and `TestWakeDoesNotMissAStartOnAHostThatHasExited`.
