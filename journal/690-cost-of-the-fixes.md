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
Next.js with a database was at 76, 75 and 72 already, and the cloned Go app still at 8. No run isolates one change, and the fixes after 3511250 were not timed.
