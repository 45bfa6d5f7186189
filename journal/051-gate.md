# The gate: a warm path without allocation, and restores that follow demand

## Problem

Event loops call acquire and release under one lock, so that time bounds a host's request rate. The same
structure must cost nothing for a dormant service, and must not start an instance for each request of a burst.

## Warm path

- Leases are recycled entries in intrusive lists. The ID has a generation, so a repeated release is harmless.
- A release does not move the idle timer. It stores the time; the one timer of the service fires early,
  finds nothing due and is scheduled again. A heap update per request was the alternative.
- The ledger is not involved. The home's grant is a number in the row, recomputed only when slots move.
- Everything but the row is allocated at the first request and freed after the last instance.

Measured on a machine shared with other work (load average about 90), acquire + release + output check:

| Awake services in rotation | Time, three runs | Allocations |
| --- | --- | --- |
| 1 | 114, 117, 114 ns | 0 |
| 500 | 161, 158, 181 ns | 0 |
| 10,000 | 1,090, 1,403, 1,013 ns | 0 |

I attribute the last row to cache misses: the path follows about ten pointers from the map to the instance.
I tried storing the first pool and the first instance pointer inline, which removes two of them. Five
alternating runs gave 966–1,616 ns (median 1,267) before and 1,073–1,236 ns (median 1,138) after. That is
within the noise, and a host at the target load has about three awake services, so I reverted it.

## Restores

| Policy | 5,000 waiting requests at concurrency 100 | Weakness |
| --- | --- | --- |
| Strictly one at a time | 50 restore times | Concurrency 1 with 100 requests waits 100 restore times |
| All at once | 1 restore time | 50 instances, although the first would drain short requests; 50 failures for a broken snapshot |
| **One, then as many as are ready** | 7 restore times (1, 1, 2, 4, 8, 16, 18) | |

Waiters belong to the revision, not to a restore. They take whichever instance has room first, so one hung
restore holds nobody once another is ready. The "+ 1" of the instance bound is spent on a second restore
beside one that has taken 2 s. Such a slow restore also leaves the host's parallel limit, or a few hung
services would block all wakes.

## What counts as a failed restore

Resetting the back-off when a restore succeeds would let an app that exits at once loop without delay.
Counting every exit as a failure would refuse the next request after an app crashes on one bad input. So a
restore is a success once a request has reached the instance, and a failure if the instance exits or refuses
connections before that.
