# 401: What delays wakes and event loops under load

## Method

The real mix with default settings: 36 services with distinct images, evicted, three earlier wakes, then 27 s of load on 4 cores that were 61-93% busy.
The machine's load average was 25 to 570, so the benchmark ran in cgroups with a very high CPU weight. The host had its own leaf, beside its sandboxes. The disk
and the kernel's locks stayed shared. A run has 88 wakes, so its p99 is its slowest wake. Times are in ms.

## Go's scheduler

A host had five Ps on four cores, and each wake starts more than ten goroutines that decode or copy pages. The runtime preempts a busy loop every 10 ms, and the
loop then queues behind them. One execution trace of 8 s for each row:

| Variant | The loop's wait for a P: sum, maximum | Other goroutines' wait after system calls | Collections |
| --- | --- | --- | --- |
| Before | 227, 27 | 8,771 | 18 |
| Only 12 more Ps | 75, 4 | 184 | 18 |
| Only a serial writer with pooled buffers | 141, 16 | 4,781 | 7 |
| Both, two runs | 34, 2; 80, 11 | 172; 479 | 6; 8 |

The loop was identified as the most often preempted goroutine. Checkpoints took 4.5 s of CPU in 20 s with the serial writer, and 4.5 and 5.3 s before.

## Latency of each change

| Variant | Wake p50 | Wake p90 | Seven at once, p50 | Warm p99 |
| --- | --- | --- | --- | --- |
| Before, five runs | 50, 49, 50, 63, 45 | 170, 139, 317, 265, 161 | 170, 181, 214, 189, 207 | 19, 23, 89, 30, 65 |
| Only more Ps | 41 | 136 | 166 | 27 |
| Only the serial writer | 51 | 242 | 160 | 103 |
| Both, and a sixteenth of the CPU weight after SIGTERM | 43 | 99 | 117 | 90 |
| Also a pause that covers overlapping wakes, up to 250 ms | 44, 49, 47 | 138, 160, 117 | 158, 179, 147 | 48, 95, 34 |
| **Also one decoder for each CPU** | 59, 47 | 160, 120 | 141, 123 | 53, 38 |
| Instead, no raised weight for a wake (rejected) | 45 | 195 | 151 | 46 |

The noise exceeds most single gains. Those of the shutdown weight, the longer pause and the bound on decoders are not proven.
All changes together, alternately, on a later base and a quieter machine:

| | Wake p50 | Wake p90 | Slowest wake | Seven at once, p50 | Warm p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 46, 40, 40 | 111, 140, 152 | 499, 265, 240 | 118, 134, 104 | 18, 17, 14 |
| After | 41, 29, 33 | 100, 102, 109 | 183, 272, 502 | 124, 47, 94 | 23, 21, 30 |

Wakes gain about a fifth at p50 and p90, and nothing at the maximum. **The warm p99 was worse in all three pairs.** My untested guess is that
more Ps let loads and misses take more cores from warm apps at once.

## Other findings

- I expected the loop's wait to explain a warm p99 near 100 ms. It does not: every run above 50 ms also started an instance of an active service, and no run
  without such a start exceeded 49. By reading, one sample in which a cheap app only waits for a CPU makes its limiter treat it as busy. Cause and effect were not separated.
- By reading, an aborted checkpoint waited for its encoders, which yielded to the very wake that waited for the abort, for up to 40 ms. The writer now stops yielding.
- `SCHED_IDLE` for checkpoint threads was not built: a starved thread that holds a P would stall each collection.
- `cpu.idle` for an exiting app was not built: its exit takes machine-wide mount locks, which a wake needs.
- One core was not measured.
