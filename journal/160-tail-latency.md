# Latency in the standard mix

## Method

`cirrus-bench compare` with `standard.json` (220 cached Go images of 2 MiB) on an otherwise idle 32-vCPU AMD EPYC VM.
Its kernel packs tasks onto few vCPUs, so scheduling effects may be smaller elsewhere. Time that vCPUs wait for physical
CPUs ("steal") outweighs every change here: about 25 core-seconds in a run add half to the cold p99 or more, and five runs
with 166 to 826 were discarded. So scheduler settings were switched from outside within one run, every 250 or 500 ms.
A cell then has only 400 to 1,600 wakes, and its p99 is rough. Latencies are p50 / p99 in ms.

## Where the time goes

The mix keeps about 14 cores busy with 480,000 context switches a second. Three quarters of them are the apps', and
the two hops have a sixth of the CPU time. A scheduler trace on 18 saturated cores showed event loops repeatedly runnable
behind an app for 1 to 3 ms. A loopback write is a synchronous wake-up, so the kernel prefers the writer's CPU for the app,
which then preempts the loop in the middle of an iteration.

## Scheduler settings

Three runs each. The first had 22 s of steal.

| Setting | Cold | Warm |
| --- | --- | --- |
| None | 7.8 / 20.6, 5.1 / 8.9, 5.3 / 14.0 | 2.4 / 9.2, 1.7 / 5.1, 1.8 / 7.2 |
| None, other windows | 7.2 / 27.1, 5.2 / 11.7, 5.3 / 9.6 | 2.2 / 13.5, 1.8 / 6.9, 1.9 / 4.9 |
| **Apps under `SCHED_BATCH`** | 6.4 / 17.4, 4.4 / 8.8, 4.5 / 8.2 | 1.8 / 6.8, 1.5 / 4.5, 1.5 / 4.3 |
| `cpu.idle` on the sandboxes' parent | 7.5 / 24.2, 5.3 / 13.1, 5.3 / 12.6 | 1.3 / 6.5, 1.2 / 3.7, 1.2 / 3.4 |
| Nodes at nice -5 with a 0.5 ms slice | 7.3 / 27.5, 4.9 / 8.7, 5.0 / 9.7 | 2.1 / 7.5, 1.6 / 4.3, 1.7 / 4.5 |

`SCHED_BATCH` needs no privilege and changes no CPU share. Its cost, not measured, is that an app which wakes behind
another tenant's busy thread waits for the rest of that thread's slice. Nothing was added on top of it:

| With `SCHED_BATCH` and | Cold | Warm |
| --- | --- | --- |
| Nothing | 5.9 / 15.1, 4.9 / 9.0, 5.3 / 9.5 | 1.8 / 6.1, 1.8 / 4.8, 1.9 / 5.9 |
| Nodes with a 0.1 ms slice | 6.6 / 17.8, 5.8 / 16.8, 6.1 / 17.7 | 2.2 / 10.3, 2.2 / 8.2, 2.5 / 11.0 |
| Nodes at nice -5 with a 0.5 ms slice | 6.4 / 14.7, 5.0 / 9.0, 5.3 / 10.1 | 1.9 / 7.3, 1.8 / 4.8, 1.9 / 6.1 |
| An eighth of the CPU weight for sandboxes | 5.8 / 15.3, 4.7 / 9.0, 4.9 / 9.9 | 1.5 / 7.3, 1.4 / 4.9, 1.6 / 6.0 |
| `cpu.idle` | 7.0 / 21.1, 5.3 / 17.0, 5.6 / 13.7 | 1.3 / 8.9, 1.2 / 7.8, 1.3 / 6.4 |

I expected the short slice to help, since it lets a waking thread preempt. It nearly doubled the tail. A 10 ms slice
changed nothing. The lower weight gains only at the median, and lets any other process on the machine starve the apps.

## Garbage collection

The host allocated 16 MB/s over about 50 MB of live data, so it collected every 3 s. One cycle puts 50 to 130 requests
above 6 ms, with a worst case of 14 to 24 ms. `internal/gcpacer` stretches the interval to about 17 s, for about 180 MB more
in both hops on 32 CPUs. By those counts, the share of such requests falls from about 0.5% to 0.1%. There is no clean direct
comparison: the two runs meant for it differed in steal. A fixed heap floor was rejected, because several hosts share
a 1-core machine. The load generator uses the same package.

## The gate's mutex: no measured gain

On saturated cores the four loops were parked on it for 0.51 s of a 2 s trace. The guess was that a holder is preempted
by the thread that it wakes, so goroutine starts, posts and timer resets now follow the unlock. A later trace, under heavier
load, had 0.56 s. Waits of about 1 ms followed every kind of holder, which suggests that parked waiters wake each other
in turn. The change stays because it takes system calls out of the critical section.

## Result

The new commits also contain faster restores and sandbox reuse, so not all of the gain comes from this entry.
Each row is one run, and all use the new generator. `c225c25`, `f6de479` and nginx alternated; the others ran separately.

| Commit, seconds measured | Steal, s | Cold | Warm | µs CPU per request |
| --- | --- | --- | --- | --- |
| `c225c25` (before), 10 | 1 | 5.7 / 15.8 | 2.0 / 9.3 | 413 |
| | 6 | 7.7 / 22.3 | 2.1 / 11.1 | 529 |
| | 98 | 11.7 / 43.9 | 4.9 / 27.2 | 482 |
| `111fa73`, 24, while switching long slices | 5 | 4.2 / 7.2 | 1.4 / 3.7 | 389 |
| | 8 | 4.2 / 7.7 | 1.4 / 4.0 | 382 |
| | 25 | 5.8 / 11.7 | 1.9 / 5.5 | 402 |
| `f6de479`, 30 | 35 | 5.1 / 12.5 | 1.9 / 7.2 | 379 |
| | 138 | 5.3 / 12.3 | 1.8 / 6.4 | 544 |
| | 609 | 8,085 / 14,281 | 12,770 / 17,378 | 514; 2 failures, cause not recorded |
| `bfebd69`, 10 | 1 | 4.1 / 7.5 | 1.4 / 4.0 | 369 |
| | 1 | 4.4 / 8.4 | 1.5 / 5.1 | 374 |
| | 1 | 4.5 / 8.5 | 1.6 / 4.8 | 380 |
| | 3 | 4.8 / 9.3 | 1.7 / 5.2 | 382 |
| | 82 | 7.3 / 965 | 2.6 / 793 | 413 |
| | 168 | 14.8 / 1,902 | 7.4 / 2,151 | 423 |
| nginx, 6 | 0 | | 1.2 / 2.6 | 497 |
| | 2 | | 1.1 / 2.4 | 492 |
| | 289 | | 3,529 / 4,665 | 466 |
| ReverseProxy, 5 | At most 18 | | 2.2 / 8.8 | 1,124 |

In the runs with a p99 near a second or more, the generator itself was about as late.

Warm p99 is still 1.5 to 2 times nginx's. A third loop gave 3.9 ms for 446 µs (one usable run), so loop queueing
is not the cause. The likely one is waiting for a CPU behind restores and teardowns, which nginx does not have; it was not isolated.
