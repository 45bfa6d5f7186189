# Violations under CPU starvation

Entry 315 left one run of `TestCapOneAcrossRolloutsAndFailover/pause` unexplained. Neither the product nor the checker has changed for it.

## 429 with nothing open

The run had 91, which is 1.8 s of arrivals. The five in its log span 1.7 s, and four of them waited 1.4 to 1.7 s for the answer.

Three repeats on cff2d7c, with busy loops on the cluster's cores while the home returned:

| Busy loops per core | Result |
| --- | --- |
| 0 | Passed |
| 20 | Passed |
| 40 | 8 such refusals, 8 s after the home registered again, and one unexplained 503 |

The last history shows no leaked charge. An admitted request ended, and the next one to be admitted started 0.33 s later. Dozens of requests were in flight in that gap, and all got 429.
In the next 7 s all three hosts served the service, and the final probe succeeded. Clients cannot see who had the slot. Two mechanisms fit:

1. A request takes the slot and causes refusals. Its router then abandons the silent host, or the host returns it for lack of CPU, and its next attempt is refused too. The checker never counts it as open.
   The slot's moves between hosts point to this one.
2. A holder that is silent for 3 s, or suspect, counts as using its slots.

The simulator ran a cap of 1 at 50 requests a second, with the checker's rule and 40 seeds for each case:

| Paused | For 1.7 s | For 4.8 s |
| --- | --- | --- |
| The home, a router, a new home, or a host that has returned from `dead` | No run had such a refusal | None |
| The former home, during a move | None | 19 runs, and only during the pause |

That is mechanism 2. The simulator pauses whole machines, so it cannot starve one event loop while another refuses.

Both fall under the documented rule that a host that stalls from overload counts as a fault. Refusals are undelivered, but their code names the cap, where `unavailable` would be more exact.

## Two connections changed their revision

Both were HTTP/2 connections, 36 and 66 s old, and went from r1 to r10 and to r12. The eleventh deploy prunes r1, and a connection is then pinned again, as documented.
By our reading, a host unpins these requests only if its record lacks the revision and has a later one. A canceled stream's late lease sets no pin, and the load generator relabels a request that it sends on a new connection.

So r12 is legitimate. r10 is too if r11 was committed but still ramping, or had not reached the second host. Without the history, that is unverified.

The checker has no exception for a pruned revision, so it is stricter than the documentation here.

## Not investigated

- The same run had two boots that waited 13 s for a lock, where the checker allows 10 s after the idle timeout, and one unexplained 503.
- In both failed runs, the returned host logged "survival timeout expired" 4 to 6 s after it had registered again. `Pool.Close` runs under the mutex that `SetSurvivalDeadline` needs, which may delay the new incarnation.
