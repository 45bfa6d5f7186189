# 155: Bursts, and pacing the pool

"Idle" is an otherwise idle 32-vCPU AMD EPYC VM. "Shared" is 18 vCPUs of such a VM while the other 14 ran at a load of
10 to 150; kernel locks are machine-wide, so those figures are rough. Unless stated, runs go through the router, with
20,000 services over 220 cached Go images of about 2 MiB.

## The first burst run measured three other things

1,400 wakes in 100 ms had a p99 of 1,962 ms, and warm requests 877 ms.

- The workload had 1,800 services, so the reserve held 128 sandboxes. It now has 20,000.
- The load generator's descriptor table doubled as it opened 1,400 connections, with an RCU grace period each time. Its
  p99 lag was 35 to 208 ms, and is 1 to 7 ms with the table sized at start (shared).
- What remained was ours, and is the next section.

## Restores outran the event loop

My first guess was CPU contention, so I bounded restores, recycling and slot creation with one semaphore. Idle, three
runs, variants in turn within each run:

| Permits | Wake p99, ms | Warm p99, ms |
| --- | --- | --- |
| No bound (the gate's 64) | 499, 354, 388 | 43, 36, 18 |
| 32 | 348, 334, 319 | 26, 36, 62 |
| 16, twice in each run | 488, 330, 343, 349, 311, 300 | 167, 53, 132, 48, 13, 25 |
| 8 | 488, 389, 359 | 26, 39, 20 |
| 16, each pinned to a CPU until the app resumes | 349, 311, 293 | 104, 241, 152 |
| 24, pinned likewise | 317, 375, 235 | 129, 345, 12 |

The bound alone did nothing for warm requests, and faster restores made them worse: the slowest waited for the whole
burst. That points to the forwarder's backlog, in which services take turns. Once hundreds of woken services wait there
for their first connection, a busy warm service gets one start in each pass.

A restore now holds its permit until the loop has connected to it, so at most 16 woken services are in that backlog.
A permit expires after 25 ms, so a restore without a request, or one that reads from disk, blocks nothing.
Shared, 9 permits, three bursts each:

| Permit held until | Wake p99, ms | Warm p99, ms |
| --- | --- | --- |
| The app runs | 612, 621, 578 | 135, 75, 50 |
| It also has a connection (`1543e30`) | 673, 701, 577 | 27, 24, 24 |

Idle, at `f6de479`, two bursts in each of three runs gave a wake p99 of 850, 702, 415, 363, 323 and 347 ms, and a warm p99
of 39, 34, 40, 22, 21 and 20.3 ms. The hypervisor withheld 57, 6 and 1 CPU-seconds from those runs. The slowest warm
request took 41 to 91 ms, against 28 to 340 before. With 1,800 services the figures were 1,986, 1,160 and 998 ms, and 27,
25 and 21 ms. Restores are three times as slow there and the warm p99 is alike, so what remains is probably the arrival of
1,400 connections on packed loops. In one profile of those 100 ms (shared), the router's loops used 0.8 cores and the
host's 0.7, just below the utilization at which a second loop is added.

Pinning was a throw-away patch, and was dropped: it gained about a tenth of the wake p99, and every restored thread would
have to undo it. `SCHED_IDLE` for instances was tried only with the stalling generator, so that run says nothing.

## The pool destroyed and created slots continuously

The pool destroyed a surplus sandbox when its oldest entry was 20 s old. It is a stack, so the oldest always was. Each
release then destroyed a slot, with its network namespace and cgroups, and the next wake created one. At 200 wakes/s
that was 502 new slots in 10 s. The timeout now applies to the age of the surplus itself, which left 10. In that one pair
of runs (on overloaded cores, with other changes between them), cold p99 fell from 24 to 13 ms.

A refill now starts 50 ms after the wake that caused it, and only while more than half of the permits are free. This is
meant for one-core machines, where it was not measured. A quiet host refills four slots at once: 1,400 take 6 to 7 s instead
of 12 to 16 (shared). Faster refills could exhaust the descriptors, so they stop at 80% of the limit. My first test of
that read the lowest free descriptor, which stays low because each creation frees its temporary ones.

## Smaller changes

| Change | Its own effect (shared, three alternating runs) |
| --- | --- |
| One prebuilt program prepares a sandbox, instead of four (`941697b`) | CPU of 500 driver cycles: 3.08, 3.48, 3.20 s before; 2.67, 3.20, 2.77 after |
| The sandbox mounts `/app` while the host creates the listener (`4ee74f0`) | Median restore: 3.67, 3.62, 3.55 ms before; 3.30, 3.37, 3.39 after. Time to first byte: 6.17, 6.27, 6.20 before; 5.91, 6.49, 6.02 after |
| Device nodes instead of four bind mounts, as root (`8fe2d07`) | None outside the noise |
| Slots share their first program (`20d5f11`) | Host heap per dormant service from 1,240 to 708 B (one run each) |
