# 648: The first request overtook a timer that used a thread pool or a child

**Found by** the `sleepers` tester. `crypto.scrypt`, `execFile` and `asyncio.to_thread` served an expired token at every wake.

**Cause.** The trial of [635](635-first-request-overtook-a-timer.md) recognized only network traffic and file reads.

**Fix.** It also counts any child, and any write of a Node thread, with which a pool wakes the event loop. Other runtimes' pools leave no trace, so an event loop with further threads always waits.

**Test.** `TestFirstRequestFollowsTheWorkOfOverdueTimers`.

**Cost.** At least 6 ms for each wake of such an app.
