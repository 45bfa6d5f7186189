# 1113: A successor overtook a flush on the same host

**Found by** the `lineage` tester. A suspended app stored a counter at SIGTERM over a new connection. Right after a cap change or a rollback, its successor loaded the counter 275 ms before that store.

**Cause.** A start waited only for stopping instances with kept connections. The documentation promises the wait for any suspended instance.

**Fix.** It waits for all of them, for up to 2 s. The script then passed.

The start also reports that wait to the gate, as in [1092](1092-wait-for-queued-stop-exceeds-wake-timeout.md). The gate otherwise takes a clone's wait of 2 s for a slow restore, and begins a second one. On a loaded machine, Django in `TestRealAppsBehaveAsInContainers` had two instances after such a wait, and the unused one prevented the next suspension.

**Test.** `TestStartWaitsForASuspendedPredecessorWithoutConnections`.

**Cost.** Up to 2 s for a start during such a stop, also on a host that then refuses it for lack of memory.
