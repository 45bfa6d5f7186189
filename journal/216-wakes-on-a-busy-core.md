# 216: Wakes on a busy core

On the one-core machines of [180](180-721-machines.md), cold p50 / p99 was 14 / 51 ms and warm 5 / 17.

## Method

A throw-away script pinned three hosts to one vCPU of a shared 32-vCPU AMD EPYC VM. 1,000 warm requests/s (open loop) and
15 token streams, with the wakes, kept it about 50 to 60% busy. Wakes were sequential and 60 ms apart, so they are closed-loop and far more frequent
than on those machines. They used 24 Go images of about 2 MB and an executable of 6.8 MB. Variants ran at the same time on different
vCPUs, which rotated between runs. Warm p50 / p99 was about 1 / 5 ms.

## Timeline

From scheduler and block traces, which slow a wake by a third. Milliseconds between request and response, as means of the middle half
of the wakes; the slowest three are in parentheses.

| The core runs | Cached | Image evicted | Executable evicted too |
| --- | --- | --- | --- |
| The new instance | 3.0 (3.7) | 3.2 (5.5) | 7.4 (9.5) |
| Hosts, for the wake and for warm requests | 2.9 (5.7) | 3.6 (8.5) | 5.0 (10.5) |
| Warm instances | 2.1 (7.3) | 2.9 (8.2) | 5.2 (13.5) |
| Nothing | 0.2 (0.2) | 0.2 (0.2) | 0.5 (0.1) |

I expected serial disk reads and the pool's refill. But the core is almost never idle, and the pool did not appear. A cached wake
needs about 4 ms of CPU, and the warm requests that arrive meanwhile double that, or quadruple it when they cluster.
The profile is flat: pre-faulting 0.8 ms, `mmap` 0.4, the overlay mount 0.4, the app and stub 0.4, the host's restore 0.6, its memory sample 0.3.
An evicted executable adds 3.3 ms of readahead in small pages.

The roofline with absolute priority is that CPU time: about 3.7 ms, the wake on an idle machine. The real machines took five times as long
for a warm request and were half busy with a tenth of the requests, so their CPU time per wake is probably higher too. That was not measured.

## Each change by itself

p50 / p90 / p99 in ms. The first three rows pool four runs, with about 360 wakes for each cell.

| Variant | Cached | Image evicted | Executable evicted too |
| --- | --- | --- | --- |
| Before | 6.5 / 10.5 / 16.2 | 8.2 / 13.5 / 19.2 | 15.7 / 22.8 / 31.1 |
| The memory sample is refreshed 25 ms later | 6.1 / 9.3 / 12.7 | 7.3 / 12.0 / 18.7 | 15.2 / 21.2 / 29.3 |
| The sandbox has 16 times the CPU weight for 20 ms | 6.0 / 8.5 / 14.3 | 7.5 / 11.5 / 16.3 | 15.4 / 21.1 / 29.6 |
| `MADV_HUGEPAGE` on the executable; medians of four runs | Within the noise | Within the noise | 11.5, 10.4, 11.9, 10.3 against 19.2, 14.4, 18.6, 16.4 |

| Six runs, about 550 wakes for each cell | `037da0d` | All three |
| --- | --- | --- |
| Cached | 6.4 / 9.8 / 14.3 | 5.8 / 8.5 / 11.6 |
| Image evicted | 7.7 / 12.7 / 18.2 | 7.4 / 11.4 / 17.2 |
| An eighth of the image cached | 8.4 / 12.7 / 18.6 | 7.9 / 11.2 / 16.4 |
| Executable evicted too | 15.8 / 22.0 / 29.6 | 10.7 / 18.2 / **36.2** |

The last p99 is worse. Over 2,400 wakes of all variants with large folios and 2,500 without, both had a p99 of 29.4 ms, and medians of
10.0 and 15.2. So large folios do not shorten the tail. My unconfirmed guess is that the hypervisor must back free 2 MiB pages first.
On idle cores, `cirrus-bench wake --images all-evicted` went from 14.3, 11.3 and 11.3 ms to 10.6, 9.5 and 10.4.

The advice applies only where a quarter of the file is in the recorded read set, and not to system files: on a disk with a small readahead
window it would otherwise multiply the bytes read. Only this VM's window of 8 MiB was measured. Existing images keep their program.

The weight costs two cgroup writes in each cycle, both off the wake path. `BenchmarkWake` with 80 workers was too noisy to show a cost: 1,671, 1,946, 2,126, 988,
1,356 and 1,281 wakes/s before; 1,494, 1,962, 2,008, 1,452, 1,277 and 1,578 after.

## What did not help

| Attempt (throw-away patches) | Result |
| --- | --- |
| Also raise the weight of the host's whole tree, which competes with other hosts | Cached medians 5.8 and 5.4 against 5.5 and 5.8; warm p99 7.4 and 9.9 against 5.8 and 8.0 |
| Read a small working set with `POSIX_FADV_WILLNEED`, without waiting | Faster for the recorded request, but 0.5 to 0.8 ms slower for another path with an evicted image |
| Read a small image whole in that way | About 0.6 ms faster if partly cached, and between 0.3 faster and 1.0 slower if evicted |
| One fault that reads two folios | Within the noise |
| `MADV_WILLNEED` on the last folio before the restore starts | Within the noise |

## What remains

The weight acts only among one host's instances, so with three hosts on a core most competitors are unaffected. A host without any instance
still samples memory during the wake. The 2 ms above the roofline are warm work; below it, no single step is worth more than 0.8 ms.

## The standard mix

`f1c3041` and `f6da150` ran alternately on an otherwise idle 32-core machine, with 220 cached images of 2 MiB. The newer one also has entries 200 to 215. No request failed.

| Figure | `f1c3041` | `f6da150` |
| --- | --- | --- |
| Cold p50, ms | 7.1, 4.2, 4.1 | 4.8, 3.8, 3.8 |
| Cold p99, ms | 24.8, 7.8, 7.3 | 10.8, 6.2, 6.1 |
| CPU per request, µs | 458, 379, 387 | 391, 397, 396 |
| Steal, CPU-seconds | 78, 12, 9 | 58, 3, 4 |
| CPU per request of `hot.json`, µs | 72, 53, 55 | 61, 60, 54 |
