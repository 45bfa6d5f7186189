# 400: The CPU time of a wake and its release

## By app

Commit c523536's changes, default warm-up, no database, three services per app, each with its own image, read from disk. A cycle is a wake, three more
requests, 1 s idle and the release. Cells are ms of CPU, host process + sandbox, from `/proc` and the cgroup: the mean of 12 cycles, about each service's
fourth to seventh, in one run. They include 2 s of the idle host, and exclude kernel workers. The twelve clusters shared 4 cores, which were 66% busy.

| | Express | Next.js | FastAPI | Django | Java | Go |
| --- | --- | --- | --- | --- | --- | --- |
| `--suspend never`; target 100 | 78 + 35 | 204 + 204 | 139 + 123 | 313 + 329 | 122 + 124 | **26 + 15** |
| `--suspend always`; target 150 | **107 + 23** | 320 + 94 | **98 + 25** | 258 + 41 | 164 + 45 | **44 + 17** |

Only the bold cells meet their target. For Python, a cycle with a checkpoint costs half of one with an exit.

## By step

Two profiles of 20 s of the real mix with default settings, before the changes of [401](401-contention.md), divided by about 75 cycles.

| Step | ms per cycle |
| --- | --- |
| The apps, with their page faults and exits; more than half is Python | 80-110 |
| Checkpoints, without compression | 36-43 |
| Compression and encryption | 25-29 |
| Misses and prefetching | 39-49 |
| Loading working sets | 30-33 |
| Restore programs and sandbox preparation | 9-17 |
| Finding the server for SIGTERM | 9 |
| Freeing the pager's pages | 7 |
| Waiting for timer threads | 4 |
| Garbage collection | 4 |

## Not done

- 40% of a checkpoint, with its compression, decodes and encodes unchanged pages: 25% for full images, 15% for pages that cannot be shared.
  A full image could copy compressed chunks.
- Finding the server reads `/proc/net/tcp`, which scans the machine's whole table of connections. `sock_diag` could ask only for listeners.
- `auto` does not count the cost of an exit. Suspending Django would halve its CPU time, but its resume was slower than its clone (382).
