# What the fault suite found

## In the product

| Finding | How it showed | Fix |
| --- | --- | --- |
| A slow-restore timer killed an instance that was already serving. Leasing during the restore had made the timer race with the success reply | One cut stream, one 502 and, in the first 5-minute controller outage, one 503, none explained by a fault, at a load average of 350. Then on purpose: 6 host pauses of 2.5 s cut 3 streams | The timeout closes the reply channel for reading, so either the reply is queued or the app never runs. 30 pauses then cut none |
| A deploy to a controller without power hung until the machine returned, 55 s later. Keep-alive probes do not run while data is unacknowledged, and never notice a paused process | Real machines. No promise covers it, so only the maximum deploy time showed it | A call older than 3 s probes its controller. The test now requires a deploy during each controller's failure |
| Concurrent retries each advanced the client's controller index, and could end at the failed one | Reading that code | Compare-and-swap |
| A request that leaves a slow home is still counted there until the home reads the reset | At a load average of 220, all three waiting requests of a service with cap 1 got 429 while none was running. The cause is inferred from the code, not traced | The router retries such a request's first 429 after 250 ms |

For the last one, the alternative was to let the checker excuse a 429 whenever the load generator itself had been 250 ms late. It was written and
rejected in review: it would have hidden this bug. A holder that is silent for 1 s still counts as full, so a machine that stalls for
seconds can fail the suite.

## In the tests

- A WebSocket through a router without power is neither cut nor alive until the client retransmits. The check for stalled streams now omits that router.
- A wait for readiness timed out although the host had been serving for 30 s: later faults had used up its two minutes. It now counts from the last repair.
- Twelve scenarios at once, or two on two cores, failed in numbers: the clients ran up to 14 s late and could not connect. One scenario uses 1 to 2.5 CPUs.
  The suite now runs one for every four CPUs, and gives each node `GOMAXPROCS=2`. Loads and checks did not change.
- Pinned to two cores of a machine at a load average of up to 450, 6 scenarios still failed on refusals and connect timeouts, with clients 1 to 20 s late.
  No replay, cut stream, stale revision or over-admission occurred. The guess was that the load is too much for two cores. It was wrong: at a load average near 100 the same 6 passed
  on two cores both unchanged and at half the rate, so the rate stays.

## Targets that the design cannot meet as worded

"Cap 4 or more answers within 500 ms" holds only if the standby still has its quarter. A saturated service has recalled it, and waited
8.1 to 8.5 s for the fence. "Smaller caps within 10 s" holds only if a slot was free: a request that was open on the silent host may still be
running, so cap 1 then waits 37 s. Both follow from a hard cap.

## Two changes that weakened the suite

A second reading found that `GOMAXPROCS=2` had left each host with one event loop, so no fault test had loops that
race, and that the default number of random schedules had gone from 3 to 2. Hosts now get `--event-loops=2`, and the default is 3 again.
