# Packing load onto few event loops

The method is in [030](030-multiplexed-sessions.md). In several of the runs below, the VM's own host
withheld CPU for tens of core-seconds, so their p99 figures are rough.

## Problem

With connections dealt out to 32 loops, each loop saw one request at a time, and nothing was batched.

| µs CPU per request | 2,000/s | 10,000/s | 25,000/s | p99 ms at 10,000/s |
| --- | --- | --- | --- | --- |
| All loops | 221 / 207 / 221 | 181 / 177 / 177 | 183 / 183 / 174 | 2.0 / 2.0 / 1.9 |
| Packed | 170 / 174 / 173 | 92 / 90 / 90 | 82 / 56 / 55 | 2.9 / 5.8 / 2.9 |
| Two nginx hops | 185 / 204 / 191 | 146 / 157 / 164 | 136 / 127 / 130 | 1.8 / 1.7 / 1.5 |

Packing is the largest single CPU gain, and it costs latency. Utilization alone cannot control it: a
loop with small batches is nearly always busy, so the set would only grow. A loop is added only if its
iterations are also long. At 25,000/s, runs settle at either about 56 or about 80 µs, presumably with one
loop or two. Only the first meets the target of half of nginx.

## The host's loop saturated first

Each router loop feeds one host loop, and in the standard mix the host has more work per request. Hosts
now report a busy loop in a `LOAD` frame, but only if their other loops are less busy; otherwise more
sessions would not help. That landed together with fewer dials ([032](032-app-connection-reuse.md)) and
lower thresholds, in `279db42`, so its own gain is unknown. Across that change, a shortened standard mix
went from a cold p99 of 140 / 61 / 409 ms to 17 / 104 / 13. A 3 s window of only the warm traffic showed no gain.

Thresholds alone, on the standard mix with 3,400 services over 40 cached images, for 10 s. Our CPU
includes the host process's share of 200 restores a second.

| | Mix: µs CPU | Warm p99 ms | Cold p99 ms | Hot: µs CPU |
| --- | --- | --- | --- | --- |
| Grow at 80% (`8fb4947`) | 595 / 574 / 600 | 15 / 10 / 13 | 21 / 14 / 16 | 83 / 81 / 77 |
| Grow at 90% (`966112e`), kept | 548 / 561 / 511 | 15 / 14 / 18 | 21 / 18 / 22 | 56 / 79 / 81 |
| Two nginx hops | 486 / 492 / 483 | 2.3 / 2.4 / 2.2 | | 130 / 126 / 122 |

Neither comes near nginx's p99, so the thresholds are not the main cause. A 5 s execution trace of the
host, on a loaded machine, showed two others:

- 5,538 dials, where the wakes need 1,000. The limit on idle connections was divided evenly among
  loops, so a packed loop had an eighth of it. It is now shared.
- The loops spent 1.4 s parked on the gate's mutex, or waiting to run again after it. They now spin
  first, and the clock read under the mutex bypasses the scheduler.

Separately, the kernel waits for an RCU grace period whenever a threaded process's descriptor table
doubles: 10 to 40 ms each time on the loaded machine. Routers now size the table at start.

These three fixes were measured only together, with a few unrelated commits between the two versions:

| | Mix: µs CPU | Warm p99 ms | Cold p99 ms | Hot: µs CPU |
| --- | --- | --- | --- | --- |
| Before (`491d519`) | 497 / 487 / 502 | 30 / 25 / 16 | 44 / 35 / 21 | 82 / 82 / 80 |
| After (`b3809b9`) | 475 / 460 / 431 | 10.0 / 8.6 / 7.2 | 16 / 15 / 13 | 58 / 55 / 54 |

Warm p99 is still three to four times nginx's, although nginx wakes nothing. The next suspect is the
host's garbage collector: in that trace it ran three times, for 14 to 23 ms each.

## Scaling from 1 to 8 cores

`bench/router-scaling`, closed loop, 3 s per run, with two hosts and single-threaded apps:

| Router cores | Thousand requests/s | Cores used | Router µs per request |
| --- | --- | --- | --- |
| 1 | 47 / 46 / 49 | 1.0 | 20 to 21 |
| 2 | 81 / 73 / 74 | 1.8 to 1.9 | 23 to 25 |
| 4 | 144 / 114 / 137 | 3.2 to 3.6 | 25 to 29 |
| 8 | 186 / 165 / 174 | 4.9 to 5.1 | 27 to 30 |

That is 3.6 to 4.0 times, and misses the target of 6. The guess was that the apps were the limit. With
four hosts and two threads per app it fell to 123 / 134 / 157, with 20 of the other 24 cores busy. One
machine cannot saturate an 8-core router. Extrapolating from its CPU per request gives about 5.7 times.
