# 1092: The wait for a queued stop exceeds the wake timeout (open)

**Found by** the `queues` tester, as a regression of [1070](1070-successor-overtook-queued-stop.md). On a host with 900 MiB, the stop of a small clone had been queued for 12 s behind another service's shutdown. The clone did not exit at SIGTERM. The next request got 503 `wake_timeout` after 10 s in 2 of 2 runs, and a retry succeeded. Before 1070 it got 200 after 2 s, and on 2161006 within 0.02 s.

**Cause.** `waitForDelayedStops` waits for up to 11 s, and `waitForConnections` can add 2 s. A clone's wake timeout is 10 s.

**Why the queue stays.** Without it, simultaneous stops exhaust the host's memory, and the kernel kills instances that have not flushed and those of other services ([1020](1020-mass-stop-exhausts-host-memory.md)). Without the start's wait, a successor loads data before the queued flush and loses acknowledged updates. Both are worse than a refusal that can be retried.

**No fix was built.** One would need to extend the request's wake timeout by that wait, as a boot does. Ending the wait before the timeout instead would let successors overtake more shutdowns.

**Test.** `TestWaitForAQueuedStopEndsBeforeTheWakeTimeout`, marked as a known bug. It compares the start's delay with the default timeout, so a fix that extends the timeout must also change the test.
