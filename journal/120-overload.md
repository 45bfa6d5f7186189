# An overloaded host

## Problem

On 200 machines with 2 cores, services went from nothing to 7,000 and 3,500 requests/s. One machine
served about 500. Five host processes answered no session ping for 20 s, and their survival timers killed
their instances. Afterwards they logged `cannot arm the survival timer` up to six times.

## Cause 1: stale lease statuses

Every renewal and witness reply waited for one mutex, which was held during `OnStatus`: a round trip to
the watchdog and the core mutex. A starved host sends more renewals, not fewer. Once a call takes longer
than the gap between them, the queue grows without bound, and the timer gets ever older deadlines.

This is inferred from the logs; no local run made the timer fire. It explains why new sandbox pools
failed repeatedly (each got a deadline that was about to expire), and why the results of six renewals
were logged within 2 ms at the end. Why one `OnStatus` call was that slow was not measured.

Replies now update the lease at once, and `OnStatus` gets only the newest status. The timer's deadline is
then at most two calls old. It still shares that call with the core mutex.

## Cause 2: unbounded loop iterations

A loop read 64 KB from every session, started every request in it, and flushed at the end. No connection
becomes idle within an iteration, so nearly every request dialed: 71% of the CPU profile. A long iteration
collects more input for the next one, so the state sustains itself, even below the host's capacity.

| Variant | Change |
| --- | --- |
| A, commit 866a7ac | A backlog of leased requests per loop, round-robin by service, at most 64 starts per iteration. After 3 s of backlog, arrivals get `no_capacity` while it holds over 500 ms of work |
| B, commit 974f418 | Each refused arrival also evicts up to four queued requests. In A, the 5,000 that queued before the detection waited 15 s and kept all later ones out |
| C, chosen | Beyond 64 per service, requests queue before admission. In B their leases filled the cap, which calls for 50 instances. A round also starts at least 16; the two changes were not measured separately |

## Measurements

One host whose process has a CPU quota of 5% of a core, 6 routers, one service with a cap of 5,000, a 2 ms app
delay and Poisson arrivals from a standing start, and a second service at 10 requests/s. 12 s are measured
after 3 s of load. Capacity is roughly 400 to 700 requests/s. The machine was shared (load average 50 to 220),
which changes the capacity from run to run. Each row is one run; latencies are medians of the requests with that outcome.

| Offered /s | Variant | Goodput /s | Served | Refused | Second service |
| --- | --- | --- | --- | --- | --- |
| 400 | Before | 400 | 0.06 s | none | 0.04 s |
| 400 | Before | 231 | 5.8 s | 9.8 s | 6.1 s |
| 400 | B | 291 | 0.26 s | 0.47 s | 0.34 s |
| 400 | C | 430 | 0.06 s | none | 0.03 s |
| 400 | C | 407 | 0.06 s | none | 0.04 s |
| 600 | Before | 282 | 6.9 s | 9.8 s | 6.7 s |
| 600 | A, with 5 ms rounds | 479 | 0.13 s | 0.08 s | 0.16 s |
| 1,500 | Before | 25 | 25 s | 9.9 s | 26 s |
| 1,500 | B | 210 | 0.63 s | 0.6–2.7 s, by code | 1.4 s |
| 1,500 | C | 297 | 0.91 s | 0.29 s | 0.48 s |
| 1,500 | C | 670 | 0.65 s | 0.09 s | 0.17 s |
| 3,000 | A, with 5 ms rounds | 208 | 15 s | 0.1–1.1 s, by code | 0.40 s |
| 5,000 | Before (12 routers, 20 s) | 248 | 32 s | 10–11 s | 22 s |
| 5,000 | A, with 5 ms rounds (12 routers, 15 s, load average 400) | 40 | 21 s | 1.5–4.6 s, by code | 3.9 s |
| 5,000 | B | 28 | 18 s | 7–16 s, by code | 12 s |
| 5,000 | C | 64 | none | 6.4 s | 5.6 s |
| 7,500 | C (quota 20%, 10 s) | 3,044 | 0.53 s | 0.03 s | 0.05 s |

The host's peak resident memory was 63 to 81 MB in every run, and none of 20 open streams was cut.

## Not solved

- At 5,000 requests/s this host has 10 µs of CPU per request, and cannot even refuse them all in time. Routers
  would have to refuse for it.
- When the app is the bottleneck, the loop has little backlog, and requests queue in instances up to the cap.
  With the host and its sandboxes on one core beside a higher-priority busy loop, 600 requests/s offered gave a goodput
  of 526 (B). At 1,800 offered it was 272 and 98 before, 145 with B, and 160 and 150 with C; at 2,400, 396 before and
  413 with B. Served requests took 8 to 18 s. Refusing on "busy machine and slow responses" was rejected without a trial,
  since it would refuse an app that only waits for its database. It needs the CPU wait time of each instance.
