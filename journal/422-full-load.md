# 422: The full load on 2,016 hosts

## Method

138 VMs of 8 cores and 32 GB in three zones: 84 with 24 hosts each, 48 with a router and a generator, three controllers, and three for PostgreSQL and the deployers.
Tunnels between the machines use their cores. The hosts of a machine were not pinned and had no memory limits, so each took the whole machine for its own.

Services run `bench/testapp` with `--share-snapshot` over 2,220 images, except 5,000 of the real mix. Those have their own snapshots and secrets, but one artifact for each app,
and Next.js is reduced to the files that it uses ([421](421-rehearsals.md)). Half of them use PostgreSQL. Requests use TLS, and each wake a new HTTP/2 connection with TLS.
The hosts' data directories were evicted from the page cache before the first and the second wake of each real service.
Routers had three event loops and hosts two. All hosts had one compatibility class. The commit was `82eaa75`, and **every figure is from one run**.

## Starting

All hosts were active 13 s after their start, with 7 to 9 homes each 4 s later. The 200,000 deploys took 175 s, and none failed. They ran at about 900 a second while
the controllers also served seven artifacts to every host, and then at 1,700. A controller's RSS peaked at 1.9 GB.

In the first phase the controllers were saturated, and a third of a profile was the verification of blobs, which the hosts verify again. The seven witnesses
used 1 to 4 cores meanwhile. A host closes its witness connections as soon as a controller answers, so slow renewals probably cost seven handshakes each. Both are unchanged.

## Full load: `full.json` from 40 to 90 s

None of 3.0 million operations failed. The small cluster had the same commit and load per machine on 7 host and 4 router machines.

| p50 / p99, ms | Large | Small | Large, without the 8 machines that lost 2 cores or more to stolen time | Without the 41 that lost 1 |
| --- | --- | --- | --- | --- |
| Real wakes, overhead | 44 / 369 (4,948 wakes) | 40 / 326 (447) | 42 / 322 | 40 / 288 |
| The test app's wakes | 21 / 126 (5,009) | 16 / 47 (436) | 19 / 64 | 16 / 49 |
| Warm requests | 9.0 / 80 | 4.4 / 16 | | |
| First wake of each real service, during the ramp | 61 / 623 | 62 / 416 | | |

The target of 25% is met for real wakes in the same period (13%), but not against the small cluster's 110 s (p99 286, so 29%), nor for first wakes (50%), and is missed 2.7 times for the test app.
No machine of the small cluster lost a whole core. The last two columns were chosen after the result, and suggest that the miss is mostly the large sample's worst machines.
The busiest service, at 6,700 requests/s, stayed on one host, with a p99 of 144 ms.

## Faults: `full-faults.json`

Five host machines (6%) were cut off, and 20 s later a zone with its routers and a controller. The other zones' generators then took over its load.

| Warm requests through the remaining routers | p99, ms | p99.9 (target 200) | Failed | Real wakes, p99 |
| --- | --- | --- | --- | --- |
| From 6 s before the first fault to the second | 81 | 185 | 31 of 996,000 | 948 |
| 50 s from the loss of the zone | 151 | **442** | 266 of 1,989,000, all `host_lost` | 2,183 |
| The next 50 s, with the repair | 204 | **698** | None | 1,750 |

- The zone's 648 hosts were fenced within 10 s and dead after 38 s, against 50 s for both in [421](421-rehearsals.md).
- The repair added about 220 replicas a second, and had added 9,800 of 18,600 when the load ended.
- Real wakes were slow mostly for Express, FastAPI and Java, whose services with a database boot when their suspended instance is lost.
- I expected about 20 active services to lose every replica. Only one failed for long, 11.5 s, after the first fault. The planner replaces the second failed replica of a shard at once,
  which probably saved the others from the second fault. So the small cluster later lost one machine of each zone at once: the longest of 23 outages lasted **17.9 s**, against a target of 45 s.
  All routers worked in both cases. Otherwise such a service waits for the hosts' death, which was not measured.

## Three times the load, for 20 s

Every host machine was saturated, unlike those of the rehearsal. None of the 120,000 streams was cut, two were refused, and no host was fenced. A router's RSS peaked at 430 MB and a host's at 350 MB.
But the median latency rose to 4.6 s, and 2.9% of the operations failed:

| Failures | Cause |
| --- | --- |
| 84,171 broken connections | The routers had only 20,000 descriptors, and evicted 173,000 idle connections. The generator reused closed ones. None of these requests reached an app. It now checks a pooled connection first |
| 22,951 refusals, most at the 10 s deadline | The busiest services queued for seconds, and filled the generators' connections. [423](423-starved-instances-on-large-hosts.md) |
| 78 `host_lost` after 10 to 12 s, all of one service | **Not explained.** No host logged the end of a session, and no app received them. A router gives that answer when a host is silent at the deadline of a request that it has sent |

## The checker

`cirrus-check verify` read all 96 histories (17.5 million operations) and all 84 machines' observations, with the two planned faults. **It did not pass:** its 107,200 violations are
the failures of that table, by their counts. It has no rule that lets an overload explain a refusal, and I added none. It found nothing else: no replay, wrong byte, stale revision,
unexplained cut or idle instance. No service reached its cap, and real apps report no deliveries.

## What the rehearsal should have had

It reached three times the load at 70% CPU, so it never overloaded. Rehearse an overload until the machines are saturated, whatever factor that takes.
