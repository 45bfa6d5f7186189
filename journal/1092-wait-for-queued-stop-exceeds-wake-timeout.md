# 1092: The wait for a queued stop exceeds the wake timeout

**Found by** the `queues` tester, as a regression of [1070](1070-successor-overtook-queued-stop.md). On a host with 900 MiB, the stop of a small clone had been queued for 12 s behind another service's shutdown. The clone did not exit at SIGTERM. The next request got 503 `wake_timeout` after 10 s in 2 of 2 runs, and a retry succeeded. Before 1070 it got 200 after 2 s, and on 2161006 within 0.02 s.

**Cause.** `waitForDelayedStops` waits for up to 11 s, and `waitForConnections` can add 2 s. A clone's wake timeout is 10 s.

**Fix.** The start reports its wait to the gate, which extends the wake timeout of the requests that arrive until its end, and tells their routers. The gate no longer takes that start for a slow restore, beside which it began a second instance. The script then passed.

**Tests.** `TestStartReportsItsWaitForAQueuedStop` and `TestWaitForAQueuedStopExtendsTheWakeTimeout` replace the test that compared the wait with the default timeout.

**Cost.** If that start hangs, its requests are refused up to 11 s later.
