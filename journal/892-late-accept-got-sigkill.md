# 892: An instance that accepted late was killed without SIGTERM

**Found by** the `audit` tester. A resumed app's overdue flush waited 15 s for its database. The host killed it after 10 s, an acknowledged event was lost, and the request got 502.

**Cause.** The check for a hung restore ([274](274-hung-instances.md)) took every instance that had not accepted since its start for one without state, and sent SIGKILL.

**Fix.** The check omits an instance that has run before, and one that waits for a server's reply. Any other gets SIGTERM and its shutdown timeout.

**Test.** `TestAppThatAcceptsLateKeepsItsState`.

**Cost.** A hung instance of those two kinds is replaced only as a deadlocked one is, after 15 to 60 s of timeouts. The first request to a hung clone that survives SIGTERM fails one shutdown timeout later.
