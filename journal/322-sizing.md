# Sizing a spread by runnable time

All figures are simulated, one seed each unless stated. The app takes 0.5 ms of CPU and waits 20 ms, on 40 one-core hosts; a download takes 100 ms.

## Problem

The size came from a fixed request rate per CPU. A shedder, an eviction, a surge limit and a burst limit each corrected it. The burst limit was fitted to a benchmark: 5,900 requests started 10 instances, and 7,000 started 66.

## Decision

The model's formula replaces all five, in package `scaler`, with these changes.

| Version | Dormant to 10,000/s: p99 of the first second | 10,000 in 100 ms: slowest result |
| --- | --- | --- |
| The model: samples of 100 ms, backlog drained in 1 s | 530 ms | 1,165 ms |
| The first three samples take 50 ms | 446 ms | 919 ms |
| Also drained in 0.5 s (chosen) | 449 ms | 740 ms |

Bursts of 2,500, 5,900, 7,000 and 10,000 start between 13 and 39 instances.

- **The overload flag starts only at a mean wait of 500 ms.** In the model any saturated service without further hosts refuses at 50 ms, which includes a few closed-loop clients and the end of a burst.
- **One request never spreads a service.** A first request that compiles for 100 ms on a one-core host would otherwise turn each wake into a store write and a second wake.
- **Arrivals count only from 10% utilization.** A burst above the cap has five arrivals per admission, and spread over idle 32-core hosts: 12 instances in `TestBurstToDormantServiceIsBounded`, and 10 with the threshold (real processes).
  A threshold of 50% was wrong, because the first sample includes the restore: the step went to 532 ms.

On two cores that burst does saturate its home, spreads to the replicas and starts 11 to 13 instances. The test's bound of 11 held only because of the burst limit.
It is now 10 plus one per host. Twelve runs gave 11 to 13, with several instances that served under 10 requests, so `LimitInstances` now keeps spare slots on hosts that already have the instances.
A request below the cap can still start a further one, so that is no strict bound.

## With 0.25 ms of CPU, downloads of 400 ms, cap 5,000 and 57 hosts; three seeds

| Cores | From dormant to | p99 of the first second | p99 of the fourth | Hosts | Messages/s |
| --- | --- | --- | --- | --- | --- |
| 1 | 10,000/s | 290–396 ms | 23.6 ms | 8 | 126–154 |
| 8 | 10,000/s | 152–176 ms | 23.3 ms | 2–3 | 22–40 |
| 1 | 35,000/s | 719–780 ms, with 978–13,576 refusals | 23.6 ms | 36–47 | 770–920 |
| 8 | 35,000/s | 294–313 ms | 23.1 ms | 4–5 | 60–80 |

## Known weakness

An instance with a thread that never sleeps is always runnable. On hosts with one core, its service grows to about one host per open request.
