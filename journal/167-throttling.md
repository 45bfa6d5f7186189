# Holding requests in the routers

## Problem

`120-overload.md` left two cases open. Requests for a CPU-bound app queued inside its instances for 8 to 18 s, and refusals cost the host CPU.
A sudden load has the same defect: what reaches the home before the spread is ready stays there.

## Detection

Only the last was built.

| Signal | Weakness |
| --- | --- |
| Busy machine, or its CPU pressure | True when other work uses the CPU and the app only waits for a database |
| Response time against its minimum | False for an app with fast and slow routes |
| No voluntary context switch | Runtimes hand work between threads at any load |
| **Busy machine, and the instance's run plus wait time covers 90% of 100 ms** | A starved app with many wake-ups can look saturated |

Against that weakness, the instance must also run for 5% of the time, and the limit allows for twice the app's shortest response time. An app with
very mixed response times on a machine that others saturate can still be limited early. That case was not measured.

## Routers

A rejected request returns to its router, which keeps a window per service and host. Held requests would hide the demand from the home, and retries would inflate it, so
each ACQUIRE carries the number of new arrivals.

One short wait limit would refuse a sudden load that the spread is about to serve, and closed-loop clients. One long limit makes every refusal slow. So the limit is 3 s
until a request reaches it, and 100 ms afterwards. Since routers now absorb bursts, an event loop's backlog is limited after 500 ms and not 3 s; that path was not measured again.

## Measurements

`TestPeakOverload`: four services on three one-core hosts, measured from 8 s to 14 s. The machine was shared, so capacity differs between runs. Memory was not measured;
held requests are within the activator buffer's bounds.

| Offered /s | Version | Completed /s | Served p50 / p99 | Refused p99 |
| --- | --- | --- | --- | --- |
| 120 connections | New | 1,405 | | none |
| 1,800 | `c9328de` | 1,215 | 6.8 / 14.1 s | none |
| 1,800 | New | 1,540 | 0.06 / 3.0 s | 2.9 s |
| 5,400 | `c9328de` | 1,481 | 3.5 / 14.1 s | 4.1 s |
| 5,400 | New | 1,577 | 0.34 / 0.66 s | 0.13 s |
| 5,400 | New | 1,473 | 0.36 / 0.90 s | 0.40 s |
| 5,400 | New, right after the first row | 1,488 | 0.40 / 3.2 s | 0.41 s |
| 5,400 | New | 1,577 | 0.34 / 0.98 s | 0.14 s |

I expected the old goodput to collapse at 5,400, and in this run it did not; the gain is in latency. A slight overload takes long to build up 3 s of waiting, so its first refusals are slow.
