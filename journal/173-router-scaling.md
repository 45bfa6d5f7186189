# One router from 1 to 8 cores

[034](034-loop-packing.md) measured 3.6 to 4.0 times, with 5 of the 8 cores busy.

## The benchmark

The apps ran a goroutine per connection, which adds a failing read and a goroutine switch to each request. They now
use an event loop. Each service has its own `wrk`, and the count of responses comes from the router during a
window after the connections are open. Hosts, sessions and instances are real. With an unchanged router, 8 cores went from
165 to 186 thousand requests/s (in 034, on another day) to 243 to 265.

## The router

In a profile at 117,000 requests/s, system calls took 65%. The only state that every loop wrote for each request was the
activator buffer, behind one mutex, at 2.8%. The hottest other lines were cache misses on a request's own objects.
The buffer now has 256 shards by service, and atomic totals. Per-loop quotas would share nothing, but would
refuse requests while other loops have room; they were not built.

An idle 32-vCPU AMD EPYC VM, closed loop, 1 KB responses, 8 services, 2 s per run, `b888040` and `53d7e21` alternately.
Without TLS, the shards are the only change on the path. In the first pair of runs, the vCPUs waited 29 and 16 s for physical CPUs.

| Thousand requests/s, two hosts | One mutex | Shards |
| --- | --- | --- |
| HTTP/1.1, 1 core | 44 / 55 / 56 | 40 / 51 / 50 |
| 8 cores | 243 / 263 / 265 | 250 / 293 / 278 |
| Ratio | 5.5 / 4.8 / 4.7 | 6.3 / 5.7 / 5.6 |
| 8 cores, four times the connections | 230 / 270 / 267 | 256 / 276 / 281 |
| 8 cores, one host (now the default) | 245 / 271 / 269 | 273 / 290 / 291 |
| Ratio with TLS | 4.7 / 4.7 / 5.2 | 4.9 / 5.7 / 5.6 |
| Ratio with HTTP/2 and TLS ([171](171-http2-on-the-event-loop.md)) | 5.1 / 5.4 / 4.9 | 4.9 / 4.6 / 5.5 |

The shards gain about 8% on 8 cores. The rest of the better ratio comes from a lower figure on one core, which is
no gain and is unexplained. It did not show clearly in five more pairs on a shared machine (24.2 / 22.3 / 24.1 / 24.3 / 19.8 µs per
request before, 27.0 / 23.6 / 23.3 / 23.0 / 22.8 after), and `BenchmarkReserve` costs only 35 ns more on one core
(62 / 69 / 67 against 103 / 96 / 98 ns; on eight, 186 / 169 / 235 against 160 / 132 / 153).

The target of 6 is still missed. The router kept 6.2 to 6.6 cores busy, and the load, hosts and apps 17 to 20 of the other 24.
The guess that TLS clients would make the router the bottleneck was wrong: they also cost the load generator more. Extrapolated
from CPU per request, eight busy cores would give 6.4 times or more.
