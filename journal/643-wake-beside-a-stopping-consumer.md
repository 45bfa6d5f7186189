# 643: A wake ran beside a consumer that was shutting down

**Found by** a reading of entry 435, in which Celery lost a job that was sent during an earlier instance's shutdown. It was not reproduced with Celery again.

**Cause.** A new instance waited for the connections of a suspended predecessor, but not for those of one that simply stops.

**Fix.** It waits for both, for up to 2 s. A stop also retries a resume that lacks capacity for a minute instead of 10 s, before it gives up the data in kept connections.

**Test.** `TestWakeWaitsForAConnectedPredecessor`.

**Cost.** A wake that arrives during such a shutdown takes up to 2 s longer.
