# 1042: A stream with heartbeats kept its slot after its client's machine had gone

The `history` tester dropped all packets to the client of a stream with an event every 15 s. After 180 s the service still answered 429.
A stream without events was released after 92 s. 2161006 has the bug too.

## Cause

Only TCP keep-alive detected the loss. Linux suspends it while output is unacknowledged, so `tcp_retries2` applied instead.

## Fix

While the kernel holds a client connection's output, `acknowledgementMonitor` reads `TCP_INFO` every 10 s. The connection fails after ten checks in a row
that find an unanswered retransmission or window probe, if no segment has arrived and the kernel has retried twice more meanwhile.

| Option, not built | Why not |
| --- | --- |
| `TCP_USER_TIMEOUT` | It also ends a live client that keeps its window closed |
| The sessions' `lacksAcknowledgement` | It counts from the last acknowledgement. A client's window probes are up to 2 min apart, so one lost packet could end it |

Tests: `TestStreamWithOutputReleasesTheLeaseOfALostClient`, and `TestClientWithAClosedWindowOutlastsTheAcknowledgementTimeout` for the opposite mistake.

## Cost

Each client connection has a 48-byte allocation, and one system call per 10 s while it writes. Throughput was not remeasured.
A stream with output no longer survives a long outage of its client's network. Retransmissions back off, so about 50 s can end it, as keep-alive can end a quiet stream.
A client that vanishes after a long time with a closed window takes three probes to detect, which are up to 2 min apart.
