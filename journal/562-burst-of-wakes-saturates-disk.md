# 562: A burst of large wakes ended in `wake_timeout`

A tester woke over 1,000 distinct services, each with 24 MiB of incompressible memory, on twelve hosts that shared one machine. Wakes took up to 11 s, and hundreds of requests timed out.

## Cause

The limit on parallel wakes counted only wakes that use a CPU. The host's pager reads a working set while the instance sleeps, so such a wake looked idle and took no slot. Every wake of a burst started, all shared the disk, and all finished late.

The limit also assumed that a host has all of its machine's CPUs.

## Fix

The first attempt lowered the limit while most wakes were runnable and got under an eighth of a CPU. It passed its model, and is kept. With the disk as the bottleneck it changed nothing.

Now a sample also says whether the working set is loading. Such a wake takes a slot, and counts as starved after 250 ms. At most 16 load at once, since a sudden burst starts before any sample; 32 were too many for the slowest disk below. A request that is still queued at half of its timeout gets `no_capacity`. Counting that time from its arrival at the host left 34 of 70 requests with `wake_timeout` on three hosts, because a request waits on each in turn.

The tester's load was scaled to one host: 90 such services within 2 s, in a cgroup with 2.7 cores and a limit on reads. Each cell is one run on a busy machine, and gives responses / `no_capacity` / `wake_timeout`.

| Reads | Release `2161006` | First attempt | Fix |
| --- | --- | --- | --- |
| Unlimited | 90 / 0 / 0 | 90 / 0 / 0 | 90 / 0 / 0 |
| 300 MiB/s | 90 / 0 / 0 | 90 / 0 / 0 | 59 / 31 / 0 |
| 150 MiB/s | 6 / 0 / 84 | 6 / 0 / 84 | 40 / 50 / 0 |
| 60 MiB/s | 1 / 0 / 89 | 0 / 0 / 90 | 17 / 73 / 0 |

Three hosts on one disk with 150 MiB/s gave 30 / 40 / 0 for 70 services. The full load was not repeated. Its `restore_failed` and its timeouts of busy services did not appear at this scale.

## Test

`TestHostWithASaturatedDiskStartsOnlyWakesThatItCanFinish`, `TestHostWithAFractionOfItsCPUsStartsOnlyWakesThatItCanFinish` and `TestLoadsFromAFastDiskDoNotLowerTheWakeLimit` run the gate against a model of the CPUs and the disk.

## Cost

A burst that the disk could have served within 10 s can lose a part to `no_capacity`, as in the second row.
