# 1900: Figures with resume by default, kept connections and request metrics

Since 298e2f1f, an app boots and is suspended by default instead of being cloned, app connections are kept alive, and each request is recorded for metrics.
That outdated the published figures. Each comparison ran 298e2f1f and the new code alternately, three times each and without a warm-up round, on a new, otherwise idle
32-vCPU AMD EPYC VM with Linux 6.18. Each commit used its own benchmark program. The lists are in the order of the runs, and times are in ms. No run isolates one change.

## Wakes

`bench/with-database cirrus-bench real-mix bench/workloads/real-mix.json --services 48 --earlier-wakes 6 --duration 60s`. Both commits deployed directories, with 1,587 MiB of files.
No wake failed. Every p99 has fewer than 500 samples.

| | 298e2f1f | 8c8a0a5b |
| --- | --- | --- |
| Single wakes (179), p50 | 43.8, 41.1, 43.4 | 44.6, 47.6, 56.6 |
| Their p90 | 88, 85, 91 | 82, 82, 94 |
| Their p99 | 150, 136, 144 | 139, 119, 151 |
| Seven at once (28), p50 | 105, 99, 119 | 99, 142, 109 |
| Their maximum | 354, 333, 308 | 304, 240, 279 |
| First wakes (48), p50 | 43, 41, 39 | 37, 39, 37 |
| Their p90 | 128, 111, 123 | 142, 166, 131 |
| Their maximum | 142, 142, 139 | 160, 197, 165 |
| Later wakes without load (240), p50 | 26.8, 27.8, 25.4 | 26.0, 26.5, 27.1 |
| Their p99 | 119, 108, 114 | 121, 121, 118 |
| Warm requests beside wakes, p50 | 1.09, 1.10, 1.15 | 1.12, 1.10, 1.43 |
| Their p99 | 11.8, 15.1, 12.6 | 12.9, 11.6, 17.8 |
| CPU time of a wake, its idle time and its release | 167, 164, 174 | 169, 183, 184 |
| Host's CPUs busy | 56, 56, 58% | 57, 56, 63% |
| Resumes among 495 wakes | 344, 319, 327 | 495, 495, 495 |
| Deploy of the 48 services, s | 41, 38, 38 | 24, 27, 27 |
| Snapshots, MiB | 611, 615, 617 | 2, 2, 2 |
| Host's directory without snapshots and artifacts, MiB | 460, 452, 459 | 935, 955, 951 |
| Wait of the vCPUs for the hypervisor, s | 0.5, 0.5, 0.4 | 0.4, 0.4, 2.2 |

| p50 of 12 to 17 single wakes | 298e2f1f | 8c8a0a5b | 298e2f1f, with a database | 8c8a0a5b, with a database |
| --- | --- | --- | --- | --- |
| Go | 16, 13, 14 | 11, 7, 14 | 23, 20, 25 | 21, 22, 25 |
| Express | 14, 17, 14 | 14, 12, 16 | 33, 38, 38 | 38, 32, 42 |
| Next.js | 34, 38, 37 | 28, 33, 31 | 88, 85, 79 | 76, 77, 89 |
| FastAPI | 54, 27, 53 | 54, 56, 60 | 60, 60, 63 | 55, 56, 65 |
| Django | 68, 67, 67 | 64, 66, 79 | 68, 72, 67 | 72, 79, 70 |
| Java | 26, 31, 32 | 27, 23, 44 | 54, 48, 54 | 43, 51, 57 |

The median single wake is 10% slower, and the two ranges do not overlap. The slowest first wakes are slower too, and the slowest wakes of a burst are faster. The causes were not investigated.
The overall median lies between the fast and the slow apps, so a few wakes can move it: the medians by app show no general rise, except in the third run.

The counts of resumes come from the host's `/metrics`. With 8c8a0a5b, `cirrus_host_wakes_total` had no boot. The report labels every service `boot`, which is its start mode, not the kind of its wakes.
With 298e2f1f it labels two thirds of the services `clone`, yet two thirds of the wakes were resumes. So the figures that the manual gave for clones probably included resumes, and it no longer has them.

The benchmark evicts deployed files and snapshots from the page cache. It leaves the images of suspended instances to the host, which evicts the newest after each save. Their residency was not measured.

## Warm requests

`cirrus-bench compare bench/workloads/hot.json --client-tls --targets cirrus,nginx-tls,haproxy-tls`, with nginx 1.22.1 and HAProxy 2.6.12. No request failed.
The first VM lost much CPU time to its hypervisor, so the comparison was repeated on a second, which lost more. A semicolon separates the two. The manual has the median of all six runs, because dropping runs would select by result.

| | CPU per request, µs | p50 | p99 |
| --- | --- | --- | --- |
| 298e2f1f | 171, 150, 132; 117, 236, 164 | 207, 1.45, 1.33; 1.23, 17.7, 12.5 | 537, 37, 47; 52, 332, 537 |
| nginx, beside it | 176, 149, 165; 158, 161, 155 | 1.85, 1.07, 0.93; 1.07, 0.92, 0.91 | 13.8, 7.3, 5.0; 5.2, 5.0, 4.8 |
| HAProxy, beside it | 196, 191, 192; 189, 188, 184 | 2.02, 1.00, 1.02; 2.52, 1.00, 1.00 | 16.4, 5.0, 4.8; 21.7, 5.0, 6.1 |
| 81b4d8c5 | 191, 130, 112; 215, 135, 173 | 2.93, 1.18, 1.28; 4.10, 1.21, 2.62 | 18, 47, 16; 89, 19, 19 |
| nginx, beside it | 164, 166, 159; 162, 173, 151 | 1.22, 0.93, 0.87; 1.00, 3.86, 0.92 | 6.9, 4.9, 4.2; 6.2, 583, 4.9 |
| HAProxy, beside it | 200, 194, 184; 192, 178, 186 | 1.20, 1.04, 0.92; 4.91, 826, 0.98 | 6.7, 5.1, 4.2; 30, 1,492, 4.7 |

| | 298e2f1f | 81b4d8c5 |
| --- | --- | --- |
| Wait of the vCPUs for the hypervisor during a run of all three systems, s | 174, 16, 7; 34, 127, 100 | 68, 3, 1; 128, 155, 56 |
| Memory of the router and the host, MB | 286, 308, 293; 292, 323, 321 | 362, 367, 366; 370, 306, 375 |

The medians of CPU time, 157 and 154 µs, differ by far less than the runs do, so these runs show no change. The new code took about 65 MB more memory at the median.
Its p99 was 16 and 47 ms in the two quiet runs, against the peers' 4 to 5, so the hypervisor does not explain that gap. Its cause was not investigated.
In the first and third runs of 298e2f1f on the second VM, some requests were reported as cold; the table has only the warm ones.
