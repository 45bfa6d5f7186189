# 022: Why the standard mix collapsed

## Problem

The first runs of `bench/workloads/standard.json` collapsed: instances died, about 1,000 requests got `no_capacity` on a
nearly empty machine, and latencies reached seconds. The driver's own tests and benchmarks showed none of it.

All figures are from an otherwise idle 32-vCPU AMD EPYC VM, with the mix shortened to 5 to 10 s of measurement and the
images in the page cache.

## The pool took the descriptors

An idle sandbox held 10 descriptors, so a reserve of 1,400 took 14,092 of the host's 20,000. `EMFILE` explains the
refusals. It probably explains the deaths too, because the memory guard then killed an app whose `/proc` files it could
not open; no log of those runs survived, and neither symptom has recurred.

An idle sandbox now holds 5. Its pidfd and output pipe wait, unreceived, in its control socket. The listener is created
at the wake, and the keeper is known by pid. The mix then used about 13,000 descriptors in all. Above 90% of the limit,
each new connection destroys an idle sandbox. Detecting that is free, because the kernel allocates the lowest free number.

## The CPU weight starved the host

I had given the parent cgroup of all instances one default weight per CPU, reasoning that under cgroups v1 it competes
with each thread of the host. That is wrong with scheduler autogroups, where the session that holds the host and router
has one default weight in total. Instances outweighed them 32 to 1.

| Parent weight | Cold p50, ms, three runs | Cold p99, ms |
| --- | --- | --- |
| 32,768 (`83510c9`) | collapsed, 34, 93 | collapsed, 333, 753 |
| 1,024 (`1718b8b`) | 9.2, 7.3, 6.3 | 51, 78, 42 |

The two commits also differ in the restore engine, by about 0.4 ms per unloaded wake. The collapsed run had heavy CPU steal.

## The remaining tail is not the CPU cgroup

My next guess was throttling, or the cost of 600 scheduler groups. Six runs each, with 2,400 services over 40 images:

| Variant | Cold p50, ms | Cold p99, ms |
| --- | --- | --- |
| As shipped | 5.0 to 6.1 | 13 to 795 |
| No CPU quota | 5.0 to 5.8 | 17 to 878 |
| No CPU cgroup | 4.4 to 5.2 | 12 to 1,067 |

The CPU cgroup costs about 0.9 ms of the median, which we pay for isolation. It does not cause the tail. Warm and cold
requests stalled together, which pointed to one saturated event loop in the host. After the sessions began to report that
loop's load and dial less often, cold p99 in three alternating runs went from 140, 61 and 409 ms (`0e2b9d5`) to 17, 104
and 13 ms (`081eac0`). The cause of the one slow run is unknown.
