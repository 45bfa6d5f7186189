# 954: Restoring the starvation test and an assertion

[Entry 801](801-weakened-tests.md) found three replacements that were not as strict as the tests before them.

## Starved hosts

`TestPeakStarvedHostsCutNoStream` has the load of the deleted test: 6 hosts, 48 routers, 192 held streams, and 8,000 requests/s for 40 s.
It throttles each host with SIGSTOP and SIGCONT. The cgroups of [entry 196](196-emulated-slow-machines.md) let a starved host hold locks of the shared kernel; a stopped process holds none.
Instances are not throttled. One run each, on a shared machine:

| Build | CPU per host | Cut streams of 192 |
| --- | --- | --- |
| `5381880` | 1/71 to 1/163 | 143. Routers ended sessions for unanswered pings, as in the deleted test |
| Current | 1/44 to 1/69 | 0 |
| Current, without heartbeats | 1/49 to 1/95 | 0 |

The target is 1/144, but signals from the loaded test process are late. So the test detects the old code, and does not show that the current code survives 1/144.
Nor does it need the heartbeat, which `TestSlowIterationKeepsTheSessionOpenAndSilent` covers. Like the deleted test, it needs `-full` and 14 CPUs.

## The first request of a burst

`TestFirstRoundStartsTheOldestRequestsOfABurst` queues a burst and runs the first round in one iteration of the loop, so no stall can expire a request.
With a queue that expires requests at once, it failed 3 of 3 runs, while the three existing tests of the backlog passed.

A first attempt required the first response only if it came within the 50 ms of expiry. That asserts nothing, since the first round takes 80 ms, and was dropped.

## The bound on a burst

Unchanged: 11 on each host, and 13 processes in total. Five runs had 10 to 12 processes, so a correct burst that spreads fails the old total of 11.
The bound for each host misses an instance that ends during the burst. Applying 11 to the processes whenever only one host has instances at the end was dropped, because a canceled wake on a replica would fail it.

## Goodput

Unchanged. It is a speed, which only `-full` asserts.
