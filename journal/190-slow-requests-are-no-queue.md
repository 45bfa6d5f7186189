# Slow requests are no queue

## Problem

[167](167-throttling.md) left one case unmeasured. The test app and its host shared one CPU with two busy loops. It had 100 event
streams with 10 ms intervals, and got 50 fast and 50 four-second requests a second for 12 s. The streams kept it runnable, and its shortest
response time set the limit to 32 unanswered requests, where it needed 200. Of 1,200 requests, 929, 936 and 992 were refused.
With 50 ms intervals none was.

## Options

All compare responses with references: requests that started beside fewer than 8 unanswered ones. The overload is `TestPeakOverload/threefold`
from 8 s to 14 s, on a machine shared with other work.

| Version | Mixed app, refused | Overload, served p50 | Overload, refused p99 |
| --- | --- | --- | --- |
| `856d22c` | 77 to 83% | 0.33 to 0.35 s | 0.16, 0.22, 0.29, 2.2 s |
| `37e4918`: the references also size the limit | None | 2.6, 3.3 s | 0.8, 1.2 s |
| `182536a`: they only start it, for 2 s | Not run | 1.8, 1.8 s | 2.6, 3.0 s |
| `2120396`: prompt responses renew it for 30 s | None | 0.34 to 0.38 s | 0.14, 0.76, 2.4 s |
| **`8d8b108`: also allowed in a service's first second** | None in 5 runs | 0.30, 0.33 s | 0.15, 2.3 s |

I expected references to be fast under overload. On a starved host they took up to 2 s, so a limited queue looked like none, and each
release let the routers flood the host. Without the first second, a sudden load's p99 was 1.43 s; with it 0.63 and 0.65 s, against 0.65 and 0.77 s before.

## Cost

A limit starts later. In one traced run, one service kept a long queue on one host for 25 s. In an overload's first 8 s, served p99 was 7.5 and 11.5 s against 3.5 and 4.9 s.
When the renewal ends, served p50 reaches 1 s and refused p99 3.9 s for a few seconds. Goodput is the same. The cap's guarantee comes first.

An app can still be limited wrongly if it is always runnable on a busy machine, and either turns slow while it has more than 8 unanswered
requests, or was overloaded in the last 30 s and needs 0.2 to 0.5 s by itself. Neither was measured.

## A collapse that was the load generator's

In runs of 45 s and more, both versions reached a served p50 of 4 to 14 s after about 28 s, with short queues in the hosts. The generator closes its
connection after each refusal. With a temporary change that kept it open, three runs had no collapse.
