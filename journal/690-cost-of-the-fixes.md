# 690: What the bug fixes cost together

Each comparison ran 2161006 and the new code alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC VM. The lists are in the order of the runs.

## Warm requests

`cirrus-bench compare bench/workloads/hot.json --client-tls --targets cirrus,nginx-tls,haproxy-tls --rounds 1`, at ef91b98. No request failed.

| | CPU per request, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 2161006 | 69, 62, 65 | 1.45, 1.26, 1.33 | 12.7, 5.0, 7.2 |
| New | 101, 100, 100 | 1.24, 1.26, 1.36 | 43.7, 53.7, 43.1 |
| nginx, beside the new code | 147, 169, 157 | 1.22, 0.96, 0.89 | 4.9, 4.7, 4.2 |
| HAProxy, beside the new code | 193, 197, 185 | 0.99, 1.04, 0.96 | 4.7, 4.7, 4.2 |

The likely cause is [540](540-unread-body-swaps-responses.md): the workload has 256 client connections, and a pool keeps 128 app connections, so many requests dial. No profile confirmed that.

[821](821-app-that-closes-connections-above-its-limit.md) then made each new connection replace an idle one. The same command at c299ad7, on another VM whose first pair of runs lost CPU time to its host:

| | CPU per request, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 2161006 | 83, 70, 67 | 1.91, 1.51, 1.59 | 12.6, 7.3, 7.0 |
| New | 168, 139, 136 | 1.97, 1.32, 1.26 | 21.1, 43.7, 66.0 |
| nginx, beside the new code | 169, 164, 155 | 1.28, 0.98, 0.94 | 6.1, 5.2, 4.4 |
| HAProxy, beside the new code | 201, 196, 193 | 1.11, 1.06, 1.03 | 5.8, 5.2, 4.8 |

So a warm request costs twice as much as before. The cause of the higher p99 was not investigated.

## Wakes

`bench/with-database cirrus-bench real-mix bench/workloads/real-mix.json --services 48 --earlier-wakes 6 --duration 60s`, with 179 single wakes per run. The overhead is in ms.

| | p50 | p99 | Host's CPUs busy |
| --- | --- | --- | --- |
| 2161006 | 21.3, 21.6, 22.9 | 109, 164, 128 | 50, 53, 54% |
| 3511250 | 29.8, 28.6, 26.0 | 184, 173, 119 | 65, 62, 59% |

Apps with a database pay most: Next.js went from 36, 43 and 41 ms to 89, 80 and 80, and Go from 13, 12 and 13 to 31, 22 and 22. A cloned Go app went from 8, 9 and 10 to 17, 15 and 15.

An earlier comparison on another VM had the wait for overdue timers ([635](635-first-request-overtook-a-timer.md)) but not yet the verified reads ([645](645-corrupt-app-file-served.md)) or the entropy rules. It gave a p50 of 22.2, 24.1 and 22.5 against 21.1, 20.5 and 20.0.
Next.js with a database was at 76, 75 and 72 already, and the cloned Go app still at 8. No run isolates one change.

## After the later fixes

The same two commands, each on a new VM. No wake failed, and no warm request.

| Single wakes | p50 | p99 | Host's CPUs busy |
| --- | --- | --- | --- |
| 2161006 | 21.2, 20.6, 22.0 | 83, 101, 101 | 50, 50, 51% |
| 235c1b9 | 34.5, 43.9, 43.5 | 130, 132, 127 | 55, 56, 59% |

| p50 of | 2161006 | 235c1b9 | 2161006, with a database | 235c1b9, with a database |
| --- | --- | --- | --- | --- |
| Go | 9, 8, 9 | 12, 16, 17 | 11, 12, 13 | 18, 21, 20 |
| Express | 12, 15, 13 | 12, 15, 16 | 15, 20, 20 | 34, 34, 34 |
| Next.js | 33, 31, 33 | 33, 32, 37 | 41, 40, 34 | 76, 75, 80 |
| FastAPI | 19, 21, 17 | 49, 54, 53 | 22, 23, 22 | 57, 55, 57 |
| Django | 19, 16, 23 | 64, 66, 72 | 20, 18, 21 | 60, 69, 67 |
| Java | 27, 26, 27 | 24, 24, 31 | 30, 27, 30 | 42, 50, 59 |

So the median wake takes twice as long as with 2161006. The rise since 3511250 is Python's: without a database, FastAPI had a median of 25 ms there and Django 22.
[872](872-trial-with-an-unchanged-wall-clock.md) delays most gunicorn 20 services by about as much as Django lost. No run isolates that change, and FastAPI's rise was not investigated.

| Warm requests | CPU per request, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 2161006 | 65, 62, 64 | 1.39, 1.21, 1.36 | 10.9, 3.8, 8.8 |
| c60e16e | 129, 122, 115 | 1.09, 1.07, 1.07 | 63.3, 77.6, 64.5 |
| nginx, beside c60e16e | 155, 156, 161 | 0.92, 1.17, 0.98 | 4.7, 5.0, 4.6 |
| HAProxy, beside c60e16e | 184, 193, 190 | 0.94, 0.99, 1.00 | 4.2, 4.3, 4.6 |

With c60e16e the p90 was 31, 34 and 38 ms, against 2.7, 2.1 and 2.6. Latency includes the generator's lag, whose p99 was 53, 68 and 54 ms with c60e16e and at most 2.9 in every other run. The cause was not investigated.

## From fd32a55 to eabcf02

The command for wakes, on a new VM. Only the start of each report was kept, so these are the wakes before the load, not the single wakes above. Each new median is within the old range, except that of first wakes, which is 2 ms higher.

| | fd32a55 | eabcf02 |
| --- | --- | --- |
| First wakes, p50 in ms | 40.6, 41.3, 35.9 | 41.2, 43.1, 46.2 |
| Later wakes without load, p50 in ms | 30.0, 25.3, 22.6 | 28.3, 26.6, 27.6 |
| Their p99 | 122, 113, 100 | 109, 110, 124 |
| CPU time of a wake, its idle time and its release, ms | 187, 187, 159 | 189, 167, 183 |
| Warm requests beside wakes, p50 in ms | 1.33, 1.10, 1.08 | 1.07, 0.97, 1.16 |

## At 453e2d62

The command for wakes, on a new VM. No wake failed. Times are in ms.

| | 2161006 | 453e2d62 |
| --- | --- | --- |
| Single wakes, p50 | 19.2, 21.7, 19.0 | 43.1, 42.9, 46.2 |
| Their p99 | 72, 69, 84 | 134, 182, 181 |
| Seven at once, p50 | 82, 65, 70 | 108, 103, 122 |
| Their p99 | 180, 151, 174 | 280, 235, 292 |
| First wakes, p50 | 24, 26, 29 | 43, 42, 39 |
| Their p99 | 107, 116, 114 | 153, 146, 123 |
| CPU time of a wake, its idle time and its release | 147, 175, 145 | 185, 179, 194 |
| Host's CPUs busy | 47, 51, 48% | 58, 55, 57% |

| p50 of | 2161006 | 453e2d62 | 2161006, with a database | 453e2d62, with a database |
| --- | --- | --- | --- | --- |
| Go | 9, 9, 8 | 13, 14, 15 | 11, 12, 11 | 21, 20, 23 |
| Express | 13, 15, 11 | 13, 13, 14 | 19, 19, 18 | 46, 42, 36 |
| Next.js | 29, 35, 33 | 33, 36, 32 | 32, 41, 39 | 89, 85, 81 |
| FastAPI | 17, 15, 19 | 22, 33, 55 | 21, 21, 19 | 63, 57, 61 |
| Django | 16, 18, 16 | 67, 69, 65 | 18, 20, 18 | 81, 83, 75 |
| Java | 26, 24, 26 | 28, 28, 27 | 25, 29, 28 | 58, 49, 49 |

The median wake takes 2.2 times as long as with 2161006. The p99 of single wakes is 181 ms, against 130 at 235c1b9, but it is the second slowest of 179 wakes, and no run compares those two commits on one VM.
With both 2161006 and 453e2d62, the report labels Go, Express, FastAPI and Java with a database `boot`, and the rest `clone`. In the third run of 453e2d62, 3 of the 150,833 other requests were reported as cold. The cause was not investigated.

## At 22935e92

Each run executed the command for wakes and then that for warm requests, on one new VM. No wake failed, and no warm request. Times are in ms.
The first pair of runs lost CPU time to the VM's host: the vCPUs waited 101, 3 and 1 s in the runs of 2161006, and 65, 9 and 9 s in those of 22935e92.

| | 2161006 | 22935e92 |
| --- | --- | --- |
| Single wakes, p50 | 20.0, 23.6, 21.1 | 52.4, 45.0, 37.9 |
| Their p99 | 96, 129, 77 | 168, 156, 128 |
| Seven at once, p50 | 71, 90, 65 | 129, 130, 97 |
| Their p99 | 175, 225, 155 | 234, 264, 298 |
| First wakes, p50 | 30, 33, 26 | 47, 51, 40 |
| Their p99 | 151, 146, 102 | 169, 203, 135 |
| CPU time of a wake, its idle time and its release | 167, 172, 130 | 189, 187, 183 |
| Host's CPUs busy | 46, 56, 47% | 60, 60, 56% |

| p50 of | 2161006 | 22935e92 | 2161006, with a database | 22935e92, with a database |
| --- | --- | --- | --- | --- |
| Go | 9, 9, 7 | 13, 14, 12 | 12, 14, 11 | 24, 25, 21 |
| Express | 11, 15, 11 | 15, 16, 13 | 18, 20, 18 | 46, 39, 42 |
| Next.js | 29, 31, 30 | 56, 35, 31 | 33, 45, 32 | 91, 90, 81 |
| FastAPI | 17, 25, 16 | 59, 47, 20 | 23, 24, 22 | 60, 64, 60 |
| Django | 18, 21, 18 | 67, 79, 78 | 18, 22, 20 | 87, 75, 92 |
| Java | 23, 31, 29 | 30, 33, 28 | 26, 35, 28 | 47, 49, 45 |

The median wake takes 2.1 times as long as with 2161006. The start modes are the same as at 453e2d62. In the first run of 22935e92, 2 of the 150,833 other requests were reported as cold.

| Warm requests | CPU per request, µs | p50 | p99 | Generator lag, p99 |
| --- | --- | --- | --- | --- |
| 2161006 | 80, 82, 67 | 2.39, 1.72, 1.41 | 13.3, 18.9, 6.2 | 3.2, 8.9, 0.8 |
| nginx, beside 2161006 | 180, 176, 159 | 2.83, 1.39, 0.89 | 35.4, 7.9, 4.2 | 24.2, 1.0, 0.6 |
| HAProxy, beside 2161006 | 204, 213, 184 | 3.44, 1.27, 0.95 | 25.9, 9.1, 4.4 | 16.8, 1.0, 0.6 |
| 22935e92 | 188, 144, 155 | 3.36, 1.51, 1.33 | 14.8, 24.2, 23.2 | 3.2, 14.1, 12.0 |
| nginx, beside 22935e92 | 178, 175, 165 | 1.16, 1.04, 0.98 | 6.6, 6.1, 5.2 | 0.9, 0.8, 0.8 |
| HAProxy, beside 22935e92 | 210, 183, 193 | 1.38, 0.93, 1.01 | 7.8, 4.2, 4.9 | 1.2, 0.6, 0.7 |

A warm request costs 1.9 times as much CPU as with 2161006, as it did at c60e16e. No run compares c60e16e and 22935e92 on one VM.
[Benchmarks](../bench/README.md) counts a wait for one of the 256 connections as generator lag, as well as latency. So a high lag, here or at c60e16e, does not show that the generator was slow: slow responses that occupy every connection also cause it.
