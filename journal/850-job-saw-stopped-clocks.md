# 850: A job ran with stopped monotonic clocks

**Found by** the `timers` tester. A queue consumer got a job after a sleep of 15 s, and used a token that had expired.

**Cause.** [650](650-timer-used-a-closed-connection.md) omitted the sleep for every event of a peer, though only a close needs that.

**Fix.** The host peeks at all kept connections, and omits the sleep only if none has data. A lone TLS alert counts as a close.

**Test.** `TestPeerDataSeesTheTimeAsleep`, `TestPeerDataIsToldFromAClose`.

**Cost.** 650 is open again for a server that sends data before its close, such as GOAWAY: `TestGoAwayCountsAsAClose`. A TLS 1.3 message of exactly 2 bytes looks like an alert.
