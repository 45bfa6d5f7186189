# 483: A second event loop, and four instances

Journal 480 left the rise from 58 to 73-88 µs per warm request unexplained. It has two main causes. One is fixed, and the result is 67 µs.

All runs are `hot.json --client-tls`, mostly shortened to 4 s, on otherwise idle 32-core VMs. Cells are µs of CPU per request. The experiments are
`251a0e3`, `592a557`, `554f25b` and `03b09a5`; they log the balancer's samples and read each thread's `schedstat`.

## The router stayed on two loops

| Three runs | CPU | Mean active router loops | Router iterations per request |
| --- | --- | --- | --- |
| As found | 94, 88, 69 | 1.8, 1.8, 1.2 | 0.58, 0.61, 0.40 |
| `--event-loops=1` | 66, 65, 64 | 1 | 0.24, 0.33, 0.34 |
| `growIterationTime` of 400 µs, `shrinkIterationTime` of 100 | 97, 79, 74 | 1.9, 1.5, 1.6 | 0.64, 0.51, 0.55 |

This is the defect of 034 and 161 for the third time. Both moved a threshold, and a few µs more work crossed it again. `eb3fcdb` has it too (58, 81, 60).
The guess of 480, `growIterationTime`, was wrong. By reading, the host's report had no such condition: 50 ms above 90% added a loop, and two
host loops with small batches ran near 60%, which kept it.

The first two rows give the fixed cost of an iteration: 45 µs in the router and 47 in the host. More load does not add to it. Utilization now omits
that much per iteration, for a loop and its peer alike, and the set shrinks if the rest fits one loop fewer. One constant replaces three.
It was measured on these VMs. Where wake-ups are cheaper, it makes the balancer pack more tightly than necessary; bare metal was not measured.

| Overhead, grow, shrink | CPU | Closed loop of 64 clients, thousand requests/s |
| --- | --- | --- |
| The old rule | 90, 86 (and 79 while the generator lagged) | 43, 49, 42 |
| 40 µs, 85%, 75% | 62, 65 (and 80 likewise); 66, 64, 69, 66 | 42, 32, 34 |
| 40 µs, 80%, 70% | 75, 75, 63 | 52, 48, 54 |
| **45 µs, 80%, 75%** | 63, 69, 69, 69 | 55, 49, 51, 49 |
| The same, growing after 100 ms instead of 50 | 62, 67, 66, 66 | 36, 45, 33, 49 |

The last three rows, and the last four CPU figures of the second, include [484](484-admission-mutex.md). So does "after" in this comparison:

| | CPU before | After | Warm p99 before, ms | After |
| --- | --- | --- | --- | --- |
| 12,500/s | 85, 86, 95 | 90, 87, 89 | 2.5, 2.5, 2.9 | 3.0, 2.5, 2.7 |
| 25,000/s | 91, 62, 100 | 68, 69, 71 | 4.1, 6.4, 4.3 | 11.6, 12.6, 11.7 |
| 50,000/s | 72, 78, 62 | 70, 70, 68 | void: the generator lagged | void |
| `standard.json` with 1,400 services and 8 images, 6 s | 679, 603, 745 | 631, 617, 629 | 69, 21, 49 | 31, 8, 54 |

**One loop costs latency at 25,000/s:** about 0.3 ms at p50, and a p99 of 6 to 13 ms where two loops can give 4. In the earlier runs, the old rule had 6.5 to 16.

## The service has more instances

With one loop, `eb3fcdb` takes 56 to 58 µs and today's code 64 to 66. The gate now adds an instance above 50% CPU, so the service has four or five, where it had one.
Each sleeps more often, and the host's `sendto` pays for waking it. In one profile of each, `sock_def_readable` rose from 1.9 to 5.0 µs.
**The app's own CPU rose from 61 to 108 µs per request**, and from 82 to 110 at half the rate. The cgroups are equally deep in both builds.

I left this policy alone: it leaves room for the traffic of a lost zone, and at 50,000/s the build with one instance fell about a second behind in both runs.
Journal 480 attributes about 3 µs more to `crypto/tls` and load control.

## What remains

A request needs a read and a write on each outer socket. Two thirds of the time is in system calls, and most of that is loopback TCP and the wake-up
of the peer, inside `sendto`. Without any user code the cost would be about 45 µs. The largest parts of the rest are TLS (15% of the router) and the host's three clock reads (3 to 5% of it).

| Also tried | CPU at 25,000/s, against 62 and 65 | At 12,500/s, against 88 and 86 | Decision |
| --- | --- | --- | --- |
| `LockOSThread` for loops, which change threads when they are preempted | 71, 66 | | No gain |
| At least 100 µs from one iteration to the next | 62, 61, 59 | 86, 84 | 2 to 4 µs do not justify 0.3 ms at p50 |
