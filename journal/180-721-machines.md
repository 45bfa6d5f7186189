# 180: The full load on 721 machines

## Choosing the run

| Option | Shows |
| --- | --- |
| 950 one-core machines, light load | Size, but neither the load nor faults |
| The 253 larger machines of [005](005-scale-runs.md) again | Load and faults, at the old size |
| **667 one-core host machines, routers added last** | All three, once |

## Rehearsals on 20 one-core host machines

| Commit | Share of the load | Warm p50 / p99, ms | Cold p50 / p99 | Dormant to 5,000 requests/s |
| --- | --- | --- | --- | --- |
| `c9328de` | 4% | 4.1 / 46 | 31 / 168 | 6,890 requests waited a median of 4.8 s |
| `a842f5d` | 3% | 3.9 / 18 | 14 / 91 (185 wakes) | p99 228 ms, no refusal |
| `5381880` | 3% | 5.0 / 17 | 14 / 51 (660 wakes) | |

At 4% the machines were 32 to 85% busy, which left nothing for the loss of a zone; that decided 667 machines and not 500.
The event recorder took 6% of a core, so later runs recorded deliveries only. With faults at `a842f5d`, p99.9 was 467 ms after
the power loss and 199 ms in the partition, and 3 of 47,000 requests failed. Five times the request rate, without streams, had no failure.
At nine times, the generators ran out of ports.

Eight sampled images of one host had 4% to 100% of their pages cached, six of them under 20%. These kernels evict idle pages.

## The run

[181](181-cluster-figures.md) has the figures and [194](194-independent-check.md) the check of its record.
2,001 hosts joined in 4 s with 9 to 11 homes each, 2,221 images took about 15 s, and 200,000 services 137 s.

I expected the rehearsal to predict the run, since each host machine had the same load. It did not, because two things
grow with the cluster while a host does not: the busiest service (6,700 requests/s against 330) and the number of routers
(50 against 2). All three failures involved them:

- The busiest service collapsed for 20 s after the power loss, and the sudden load was partly refused (entry 193).
- At three times the load, hosts stalled past the session timeout and routers ran out of descriptors (entry 192).

A rehearsal should keep the real router count and the real rate of the busiest service, and shrink only the rest.

Flaws of the method: faults took 9 to 18 s to reach every machine. Seven histories were copied before they were complete.
The sudden load began while a restarted controller's machine received 400 MB of results.

## What is unverified

A run on 100 host machines with 48 routers was prepared for the fixes, but did not take place.
One 32-core machine gave these, in one run each at `a1f7d38`:

| Load | Result |
| --- | --- |
| `full-hot.json`, 8 hosts, 16 routers | No refusal; p99 7.5 ms after the first second |
| Three times `standard.json`, 3 hosts, 3 routers | None of 12,000 streams cut and no failure. Requests waited a median of 13 s for the generator's 1,500 connections; cold p99 1.1 s |

Neither has small hosts, so neither shows that the failures are cured.
