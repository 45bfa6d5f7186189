# An overload that cut streams

## Problem

At three times the peak load, 721 machines (`5381880`) cut about 1,300 streams without a fault. Routers ended their sessions to 153 hosts that answered no ping
for 20 s. The four that I examined each carried a hot service from its first second, so they were probably homes. Their response times grew from 20 ms to 2–10 s,
and then they fell silent, while their goroutines still renewed leases.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A loop writes only at the end of an iteration, whose length in time has no bound | A test with a slow iteration ends the session. That those hosts were in one is inferred; there is no stack from the stall | Heartbeats between callbacks, once input has been unread for 1 s |
| The loop takes the core mutex twice per request, each time behind every peer's handler | Inferred: one stalled host had 138 inbound RPC connections | Peer handlers queue on a mutex of their own first |
| Each request without a host repeated its rounds for 10 s, and all reached the first host that answered again | 200 requests sent 2,000 ACQUIREs to a rejecting home in 2 s; now fewer than 800 | Above 32 they enter the throttle, which keeps the spread's hint. Above 256 they are refused after 3 s |
| Waiting requests made a loop count as full, so other loops dialed the stalled hosts | From the code; no test | The loop must also be 50% busy |
| Clients could take 16,000 of 20,000 descriptors, where sessions may need 12,006 | Router logs | The client limit leaves room for loops × hosts |
| Each refusal closed a connection, in the generator and in the router | The generator ran out of ports | Both keep it. A host's own `no_capacity` still closes it, since that may concern one revision |

One router's 127,285 failovers overstate its retries: that counter includes each first attempt on a spread's host while the home is silent. Why one host
rejected 52,146 requests as `unavailable` (a lapsed lease, no slots or a stale hint) is unknown.

## Rejected on paper

| Option | Reason |
| --- | --- |
| A ping as the heartbeat | It ends the silence, so every router would flood the host each second |
| The host's lease as proof of life | The bound for a paused process would depend on controllers |
| A probe on a second connection | A deadlocked loop would keep its sessions, and hosts cannot dial routers |
| One retry budget per router | A hot service would use up the failovers of the others |

## Measurements

`TestPeakSharedCPUsCutNoStream`, with four services and 200 open streams, on a shared machine. Old (`5381880`) and new ran alternately. New includes `e0209b9`
(see 193); no change was measured alone.

Threefold: 3,300 requests/s through 48 routers to 6 hosts on 2 CPUs, from 20 s to 30 s. Neither version cut a stream.

| Version | Completed /s | Served p50, s | Served p99, s | Refused p99, s | `unavailable` |
| --- | --- | --- | --- | --- | --- |
| Old | 1,004, 1,305, 1,204 | 8.6, 6.1, 7.3 | 16.9, 15.2, 16.3 | 12.6, 7.6, 6.6 | 1,282, 79, 48 |
| New | 1,159, 1,256, 1,394 | 3.6, 3.0, 2.8 | 8.1, 6.5, 6.6 | 3.6, 3.4, 3.6 | 0 |

With 12 routers and 5,000 requests/s, from 32 s to 40 s, served p50 fell from 7.8 to 1.6 s and refused p99 from 7.0 to 1.1 s (one run each).

Tenfold: 5,000 requests/s for 40 s through 40 routers to 12 hosts on 1 CPU.

| Version | Sessions ended for no ping | Streams | End of the run |
| --- | --- | --- | --- |
| Old, four runs | 92, 0, 27, 4 | None cut during the load in two runs; otherwise not counted | Each was stopped after 100 s with requests still open |
| New, four runs | 0 in the two runs that checked the logs | None cut; two runs kept them open until the backlog had drained | After 65 to 68 s |

An earlier run of the new code cut nothing either, but failed because the test process ran out of descriptors.
So the session ends were reproduced, but no cut stream was counted. The new code has not run on separate machines.

## Not solved

Refusals are not prompt with many routers: p99 is 3.5 s at threefold load, and 7 to 14 s at tenfold, where served p50 is 6 to 12 s. The likely cause is that each router
detects the overload by itself, and may always send one request per service and host.
