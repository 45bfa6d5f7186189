# 480: CPU per warm request

Journal 227 saw a rise from 58 to 73 µs. It is partly explained here, and **not recovered**. [483](483-net-utilization.md) finds the causes.
All runs are `cirrus-bench compare bench/workloads/hot.json --client-tls --targets cirrus --cirrus BINARY`.

| Alternately, on a 32-core VM whose CPUs were often stolen | CPU, µs | p99, ms |
| --- | --- | --- |
| `eb3fcdb` | 74, 59, 67 | 7,432 (the generator lagged), 14.7, 13.6 |
| `b8cf0eb` | 79, 77, 86 | 16.7, 14.0, 12.8 |
| `b8cf0eb` without the host's extra Ps (401) | 87, 72, 78 | 13.6, 11.8, 13.0 |

The effect of the extra Ps is within the noise. This workload has no wakes, so it does not test the guess of 401.
On a quieter VM `b8cf0eb` took 100, 92, 89 and 88 µs, with a p99 of 3.4 to 4.2 ms. Probably stolen time enlarges batches, which lowers the cost.
The runs of `eb3fcdb` on that VM are void: I paired its test app with today's generator, and every request failed.

## Profile

One `perf record` of 6 s for each build on a loaded machine, on which the totals were 84 and 107 µs. Cells are µs per request.

| | `eb3fcdb` | `1160679` |
| --- | --- | --- |
| Router | 45.8 | 51.9 |
| of which system calls | 29.3 | 30.5 |
| decryption | 3.4 | 5.2 |
| `Exchange.Start`, which includes the new policy | 1.7 | 2.4 |
| frames from the host | 2.3 | 3.7 |
| Host | 44.1 | 56.3 |
| of which system calls | 31.0 | 39.0 |
| `sendto` alone | 19.2 | 26.6 |
| acquiring and releasing the lease | 3.2 | 3.9 |
| project quotas | 0 | 0.6 |

I expected `crypto/tls` (260) and load control to explain the rise. They explain about 3 µs. Two thirds of all time is in system calls, and the
largest difference is the host's `sendto`. Whether it makes more calls or costlier ones is open: the generator lagged by 7 s in both
`perf stat` runs, so their counts per request are void. In them, neither build sent more than 1.06 times per `recvfrom`, so there is no extra write per read.
Next, count calls and active loops on a quiet machine: a slightly longer iteration may cross `growIterationTime` and shrink every batch.

First-release figures that left the manual, as Cirrus / nginx / HAProxy: 25 / 65 / 27 µs per stream message; 0.9 / - / 9.4 KB per idle
WebSocket, and 14.8 / - / 23.7 KB with TLS.
