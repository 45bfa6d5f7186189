# 916: A stalled log froze a node

**Found by** the `maintenance` tester, who stopped reading a node's standard error. A router relayed nothing. A leader stayed ready, but fenced no host, so deploys hung. The previous release does the same.

**Cause.** Each log line was a blocking write, also on event loops and in the failure detector.

**Fix.** A goroutine writes the lines from a queue of 4,096, and reports how many were dropped. A caller waits up to 50 ms for its own line, unless an earlier one is pending, so the last line before a crash is normally kept. The error with which a node exits takes the same queue, and the exit waits up to 5 s for it. The access log had a queue, but a router's exit waited for it without a limit; that is now 10 s.

**Tests.** `TestControllerWorksWithoutAReaderOfItsLog/stalled`, `TestStalledOutputDelaysOneWriteAndReportsTheDroppedLines`, `TestCloseReturnsWhileTheOutputIsBlocked`.

**Cost.** Lines are lost beyond the queue, and those that are queued at a crash.
