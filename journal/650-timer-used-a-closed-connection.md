# 650: An overdue timer wrote to a connection that its server had closed

**Found by** the `sleepers` tester. A Node app died of the unhandled error before its SIGTERM, and lost its counts in 3 of 3 sleeps.

**Cause.** The host resumes an instance for the close, and an event loop runs overdue timers before it polls its sockets.

**Fix.** A resume for a peer's event omits the sleep from the monotonic clocks. If the instance is suspended again, its next resume counts that time.

**Test.** `TestPeerEventLeavesNoTimerOverdue`, `TestSleepThatAResumeOmitsCountsAfterTheNextOne`.

**Cost.** Such a shutdown sees no monotonic expiry. A wake that takes the instance over during a delivery has clocks that lag by up to 30 s until its next sleep.
