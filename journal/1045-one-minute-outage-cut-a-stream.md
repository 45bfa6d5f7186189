# 1045: A client's outage of one minute cut its stream after it was reachable again

The `sockets` tester dropped a client's packets for 60 s. The router reset its streams after 98 s.

The monitor of [1042](1042-heartbeats-kept-the-slot-of-a-lost-client.md) counted retries from the start of the outage. They back off, so none had been sent in the last 42 s.

Now a connection fails only if a retry in the last 10 s of the timeout, or after it, stays unanswered for one check.

With the kernel's backoff alone, detection took 2 to 4 min. So the monitor sets `TCP_RTO_MAX_MS` (Linux 6.15) to 9 s once two checks have failed, or while a closed window blocks the router's writes. One run each:

| Time from the client's loss until its slot is free | Without the limit | With it |
| --- | --- | --- |
| A stream whose next event follows the loss by 14 s | 134 s | 114 s |
| A download that had been paused for 2 min | 226 s | 106 s |

Streams survived an outage of 78 s. So did 30 downloads that paused for 345 s, ten of them with 20% packet loss and ten with an outage of 70 s.

The limit is not set on every socket, because Linux derives other timeouts from it: that of a closed socket with unsent data, and that of a peer that has shrunk its window to zero. That variant was not built.

Tests: `TestAcknowledgementTimeoutNeedsAnUnansweredRetryAfterIt`, `TestBackoffIsLimitedOnlyWhileOutputIsBlocked` and `TestLostClientWithPendingOutputIsDetectedInTime`.
The last also shows what is open: older kernels, and a closed window behind a send buffer that is not full.

Cost: an outage of more than about 80 s can end a stream with output, or a shorter one if `tcp_retries2` is below its default of 15.
In the open cases, a client that has really gone keeps its slot and its instance for up to about 5 min. Meanwhile a service at its cap answers 429.
