# 460: What the slowest wakes wait for

## Method

The real mix with default settings at `1160679`: 48 services, half with PostgreSQL, each with its own evicted image (1 to 32 MB), on 4 of a VM's 8 vCPUs.
The hypervisor's steal time was up to a fifth of the busy time. A temporary patch logged each wake's phases, its misses, and the run and run-queue
times of its threads. `--wake-log` gave the client's side, and scheduler and block traces gave what else ran.

## The slowest 5% of 1,576 Poisson wakes

These 78 took 100 ms or more; the median was 33. A model sorted them by their largest part.

| Cause | Wakes | Evidence |
| --- | --- | --- |
| It overlapped five or more others, in a timer burst | 21 | All CPUs busy |
| Java's first HMAC | 5 | 180 ms of CPU time and 370-520 misses. All five were among the eleven slowest outside bursts |
| Django with a database | 7 | 360-870 misses: its second worker, or a full collection |
| Next.js renders its page | 8 | 30-340 misses and 40-175 ms of CPU time |
| Other resumes with 25-360 misses, mostly Java's | 24 | 25-60 ms of disk time and 15-80 on run queues |
| A slow load or slow requests of everyone in that second | 13 | Few misses. Five are in one second, so probably steal |

Bursts occupy 2 to 3% of the time, so they alone keep the p99 of Poisson wakes above 100 ms.

## What runs during a wake

| Core-ms | Duration | Host process | Busy neighbors | Other apps, the woken one included | Idle |
| --- | --- | --- | --- | --- | --- |
| Poisson wake, mean of 113 | 44 | 72 | 38 | 31 | 34 |
| One of seven at once, mean of 14 | 260 | 586 | 174 | 240 | 40 |
| Beside two deploys with `--warmup`, mean of 119 | 139 | 257 | 128 | 148 | 23 |

- **The limit is CPU time, not the disk.** Nearly every read took under 2 ms. I had expected checkpoints' writes and discards to block reads; they did not appear.
- One burst read 78 MB of working sets and 90-120 MB ahead of misses.
- Beside deploys, Python used 80 of those 148 ms, mostly in exits and trials, and the host served their misses. One such episode delayed wakes by 1.5 s.
- Checkpoints took 8.5% of the four CPUs, as much as all loads and misses.
- A burst beyond the sandbox reserve waited for new sandboxes: 30-60 ms for seven wakes, and up to 760 ms for 24.

## Suspects that were cleared

| Suspect | Result |
| --- | --- |
| Cold directory entries, inodes and runtimes | With all caches dropped every 16 s, p50 was 31 ms under load, against 34 in that run's earlier wakes. Next.js waited up to 4 ms in lookups |
| Nine minutes asleep | p50 49 ms, against 40 in that run's earlier wakes, which shared their CPUs with another benchmark |
| The device's readahead of 8 MB | With 128 KB, p50 28 against 32 ms, of about 90 wakes each |
| TLS and the router | 4 ms before the restore starts and 1 ms after the response, as for an awake app |

Go's garbage collection, locks and `fsync` were not among the waits of the slowest wakes, but were not measured separately.

## The benchmark

It restarted the host after the deploys, which lost suspended instances. It now deploys on the host's own CPUs. Next.js is deployed without source maps and type
declarations, so that 300 services fit on a VM's disk.

On one core, 1.75 wakes/s beside 625 requests/s never recovered: a checkpoint that queued for 3 s was refused, the app exited, and its next wake booted for seconds.
Such an instance is now saved without a slot.
