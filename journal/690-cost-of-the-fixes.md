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
