# 424: Overload on multi-core hosts

## Problem

The overload of [422](422-full-load.md) failed the checker and left 78 `host_lost` unexplained. [423](423-starved-instances-on-large-hosts.md) never saw the overload flag on real multi-core hosts.

## Method

Two clusters of five 8-core VMs: three for hosts, and two for eight routers, eight generators and one controller. Tunnels between the machines use their cores. The commit was `de547d7`.
Services run `bench/testapp`, with Zipf popularity and a cap of 20,000. An overload lasts 20 s, and figures omit its first 2 s. Beside it are 1,000 streams, and neighbors with 240 requests/s and 10 wakes/s.
**Each figure is one run.** Capacity is the highest goodput with one host per machine at the rates tried: 850 and 950, and four from 2,800 to 4,600 requests/s.

| Workload | Services | CPU time per request | Client | Capacity, requests/s |
| --- | --- | --- | --- | --- |
| Heavy | 40 | 20 ms | HTTP/1.1, no TLS | 924 |
| Light | 140 | 4 ms | HTTP/2, no TLS | 3,852 |

I guessed the capacities too high, so most runs had 3.9 times capacity, not 3. I discarded a first series whose generators ran short of ports; they then used 64 addresses per router.

## One host per machine

| Load | Goodput at timeouts of 1, 5 and 60 s (target 85%) | Refusals' p99, ms (target 200) | Warm neighbors' p99, ms (8 to 17 before) |
| --- | --- | --- | --- |
| Heavy, 3.9 times | 87, 89, 93% | 584, 694, 656 | 23, 24, 20 |
| Light, 3.1 times | 70, 75, 75% | 820, 2,090, 1,989 | 86, 92, 83 |
| The same on the other cluster; 1 and 60 s | 69, 76% | 741, 1,995 | 83, 79 |
| Light, 3.9 times | 61, 73, 76% | 798, 2,124, 2,199 | 167, 158, 112 |

**The flag works:** the busiest services' median refusal took about 60 ms. `no_capacity` was the only error, no neighbor was refused, and no stream was cut.
The refusals' target is missed in every row, and the other two with the light workload. There the apps got 4.5 of a machine's 8 cores, and the host process 1.5.

A service is flagged only after it has used `minOverloadCPUTime` (100 ms) per host without emptying its queue. One of 140 gets about 0.03 cores, so that takes about 3 s.
With a minimum of zero (`f8f31d6`), the third row became 78 and 78%, with refusals at 452 and 491 ms. That is **not on main**, because the minimum prevents the
false refusals of [410](410-stalls-are-no-overload.md), whose test I did not run on the branch. A replacement must tell a stall from lasting contention among instances, perhaps by the CPU time of all the host's instances.

## The large run starved its own hosts

With 24 hosts per machine, the errors and delays of 422 appeared. `start-nodes` started them in one session, and so in one scheduler autogroup: one CPU weight for 24 host processes,
against 24 for their instances' cgroups. Together they got 0.6 to 0.9 cores, and with a session each 2.4 to 2.8. [022](022-sandboxes-under-load.md) had met the same mechanism. `start-nodes` now uses `setsid`.
The two forms alternated on the same machines, at 3.9 times capacity:

| | 24 hosts, one session | 24 hosts, a session each | 4 hosts, a session and two CPUs each |
| --- | --- | --- | --- |
| Heavy, 1 s: goodput | 40, 30% | 77, 73, 70% | 81% |
| Heavy, 1 s: warm neighbors' p99, ms | 1,555, 1,942 | 44, 46, 61 | 21 |
| Light, 60 s: goodput | 96, 90% | 57, 56, 52% | 55% |
| Light, 60 s: served p50, ms | 6,347, 7,432 | 368, 402, 457 | 376 |
| Light, 60 s: refusals' p99, s | 13.6, 14.5 | 3.4, 3.6, 3.9 | 3.3 |
| Light, 60 s: `unavailable`; `wake_timeout`; `host_lost` | 4,860, 44,146; 25, 28; 5, 18 | None | None |

Starved hosts leave more CPU time to the apps, hence their goodput with long timeouts. They also refuse after the 10 s deadline, up to 26 s.
The generators' lag reached a p99 of 90 ms in the light runs with 24 hosts. The large run used the same script, so I infer that it had the same defect. It was not repeated.

## `host_lost` at the deadline

The light workload on starved hosts reproduced it. The second run of each pair also paused one machine's hosts for 1.5 s.

| Commit | `host_lost` | After | That no app received |
| --- | --- | --- | --- |
| `82eaa75`, the large run's | 182, 200 | 10 to 19 s | 355 of 382 |
| `ad1f633`, ten commits later | 10, 41 | 10 to 11 s | 17 of 51 |

This explanation comes from the code, not from a trace. A router sent a request with its `ACQUIRE`, even after nearly 10 s in its queue. If the host then was silent for 1 s at the deadline,
the router could not prove that nothing was delivered. No session ends, since a lagging host sends heartbeats, which do not end a silence. Since `ad1f633`, a request older than 1 s
needs its router's confirmation, so the router can refuse it: `unavailable` rose from 134 to 59,000 in these runs. A request can still get `host_lost` if its host stalls before it
reports the hold or the lease. That answer claims only unknown delivery, and the guarantees count such a stall as a fault.

## The checker

| Option | Verdict |
| --- | --- |
| List the hosts as failed | It would explain cut streams, 502 and every 503 |
| A flag on an ordinary fault | Any fault explains failed deploys, has 15 s of recovery, and extends a nearby outage |
| Explain `wake_timeout` too | The guarantees permit only `no_capacity` without a fault |
| **`is_overload`: a bounded period, separate from the faults, that explains only `no_capacity`** | Chosen |

Refusals outlast the load, since the flag lasts 1 s. With exactly the load's period, the first series had 777 violations. These verdicts declare 2 s more:

| Hosts per machine | Verdict on complete histories |
| --- | --- |
| One: three series, 17 runs, 3.0 million operations | **No violation** |
| 24 or 4 with a session each: four series | **One violation each:** apps answered 22 to 24% of the requests, and the checker requires over a quarter. I left that rule unchanged |
| 24 in one session: the first series | **7,103 unexplained errors:** 4,864 `unavailable`, 25 `wake_timeout`, 6 `host_lost`, and `no_capacity` outside the period |

No run had a deploy or reached a cap. Only the first series of the first and last rows recorded for a minute after the load, which the check for idle instances needs.
