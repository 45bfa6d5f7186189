# 411: A refusal at the cap waits for a delivery

## Problem

[317](317-violations-under-cpu-starvation.md) left 429s with nothing open unexplained. With the busy loops of [410](410-stalls-are-no-overload.md), 9 of 23 runs of the old build had them.
Logs showed many refusals after one or two failovers, which is 317's first mechanism: request A holds the slot and causes B's refusal, its router leaves the silent host, and A's next attempt is refused too.

## Options

| Option | Assessment |
| --- | --- |
| Never refuse a request that may have held a slot | Not built. Behind a long stream it would end as a 503 after 10 s |
| Refuse only when every slot's request is delivered | **Simulated:** at caps of 5,000 and 20,000 some request is always undelivered, and cap + 1 requests got no refusal |
| **Require min(cap, 64) deliveries, for at most 1 s** | Chosen. The bound covers a slow boot and a dead router's lease. It replaces 315's rule against diverting |
| Also delay the failover of a slow wake by 1 s | Built and dropped: it breaks the prompt failover that a test requires, and no run showed a gain |

The cost: while a service wakes at a small cap, a 429 takes as long as the wake, up to 1 s. Each request takes the core's lock once more, which was not measured.

## Mistakes

- Rounds ran every 3 ms during that wait and competed with the restore. They now back off linearly.
- The first version measured the 1 s on the clock, and counted every request that had been open since the previous probe. One of ten runs at twice the busy loops still had 11 wrong refusals, after a stall of about 1 s.
  Either rule explains that history. The wait is now 44 rounds, and a probe after more than 50 ms counts only open requests.

It is still no proof. A wake that takes over 1 s and then fails over can be refused after it has caused refusals. Runs in a real overload showed such refusals.
