# 1210: After an aborted upload, a wake overtook its predecessor's flush

**Found by** the `successors` tester, as a regression of [1103](1103-suspension-freezes-the-handler-of-an-aborted-upload.md). An app with a database connection stored a counter 1 s after SIGTERM. Its successor loaded the counter 0.6 s before that store.

**Cause.** A start waited for a connected predecessor only after `MarkIdle`. An aborted upload, a router's crash, an abandoned request and a failed one all lead to `MarkUnhealthy` instead.

**Fix.** Both record the service's last instance. The script then passed. The other triggers share that call, and were not run on a cluster.

**Test.** `TestWakeWaitsForAConnectedPredecessor`.

**Cost.** A start waits up to 2 s for an unhealthy last instance with a connection, also for a hung one.
