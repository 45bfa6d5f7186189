# 1113: A successor overtook a flush on the same host

**Found by** the `lineage` tester. A suspended app stored a counter at SIGTERM over a new connection. Right after a cap change or a rollback, its successor loaded the counter 275 ms before that store.

**Cause.** A start waited only for stopping instances with kept connections. The documentation promises the wait for any suspended instance.

**Fix.** It waits for all of them, for up to 2 s. The script then passed.

**Test.** `TestStartWaitsForASuspendedPredecessorWithoutConnections`.

**Cost.** Up to 2 s for a start during such a stop, also on a host that then refuses it for lack of memory.
