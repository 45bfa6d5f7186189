# 211: An encoded mirror, and the restart of a controller

## Problem

Entry 179 measured 115 ms at p99 from commit to acknowledgement, against a target of 100 ms, and blamed garbage collection. At 1,000,000 services a controller took 33 to 38 s to restart.

Both benchmarks lacked the usage record that every used service has. With it, a sampled heap profile at 200,000 services had 7.4 million objects.
About 3.3 million were etcd's key index (four keys for a service) and about 2.5 million the mirror.

## Options

| Option | Result |
| --- | --- |
| **Mirror services and usage in their stored encoding** | Chosen. Two objects without pointers for a record, whatever its number of revisions. Each read decodes |
| **Load each table on its own goroutine, into a map that replaces the old one** | Chosen. It also removes a map and two closures for each record |
| **Let the usage totals skip samples older than those kept** | Chosen. A start sorted every sample of every service |
| Fewer etcd keys for a service | Not built. It would shrink the largest remaining part of both the heap and the restart, but needs a migration while controllers of two versions write |
| Send the stored bytes in feeds without decoding them | Not built. Records get their store revisions when they are decoded |

## Real controllers, simulated hosts

`go test -run none -bench ControlPlane -benchtime 1x ./test/controllers -args -hosts 2000 -services 200000`, without the search and listing phases.
Three controller processes with `GOMAXPROCS=4` on an idle 32-core machine; open loop at 1,000 deploys/s for 15 s. The versions alternated. The times include the commit itself.

| | `a361ccd` | `5bd1583` |
| --- | --- | --- |
| Commit to acknowledgement, p50, ms | 3.3, 3.2, 3.3 | 3.1, 3.2, 3.0 |
| p99 | 45, 33, 37 | 27, 23, 21 |
| The whole deploy from its scheduled time, p99 | 212, 140, 197 | 126, 108, 79 |
| Saturated deploys/s | 1,862, 1,930, 2,268 | 2,031, 1,921, 2,093 |
| Peak memory of a controller, MiB | 1,610, 1,536, 1,597 | 1,365, 1,403, 1,364 |
| After SIGKILL of everything: a controller is ready, s | 7.8, 8.0, 7.5 | 6.2, 6.8, 6.0 |
| Every host has a lease and its records, s | 8.6, 9.1, 8.4 | 7.4, 7.9, 7.4 |

**Entry 179's conclusion was partly wrong.** The old code already meets the target on an idle machine, so most of its 115 ms was probably the overloaded machine.
Likewise, controllers explain only about 8 s of a restart here. The run on 233 machines that took 27.5 s was not broken down.

While a controller starts, about a third of its CPU goes to TLS handshakes and refusals for the waiting hosts. I left that, since those connections are needed afterwards.

## Simulation: 1,000,000 services and 10,000 hosts

**Simulated**, as in entry 082, with `GOMAXPROCS=8` on 20 reserved cores of a machine whose other cores were overloaded. A temporary benchmark opened one prepared store with the versions in turn.

| Seconds | Before | After |
| --- | --- | --- |
| etcd starts and builds its index | 11.2, 11.7, 11.5 | 10.5, 12.4, 10.9 |
| The mirror loads | 14.0, 12.1, 11.4 | 4.7, 6.9, 6.0 |
| Catalog, which now decodes | 3.0, 3.0, 2.7 | 3.2, 4.7, 4.3 |
| Usage totals | 3.5, 4.5, 4.4 | 1.4, 2.3, 1.5 |
| The hub, which now keeps only keys | 1.4, 3.0, 2.3 | 1.3, 2.1, 1.1 |
| **Restart** | 33.1, 34.3, 32.2 | 21.1, 28.4, 23.8 |
| CPU of one garbage collection | 3.8, 4.0, 3.5 | 2.1, 2.7, 2.0 |
| Live heap | 1,747 MiB in 30.9 million objects | 1,371 MiB in 21.6 million |

One whole run of `go test -run none -bench Simulated -benchtime 1x -cpu 8 ./internal/controller/feed -args -hosts 10000` after the change: restart 24.1 s, live heap 1,425 MiB,
first placement 0.28 s, search 87 ms, write to feed 482 ms at p99, and first updates of 69 KiB to all hosts in 7.8 s.
The last is **worse** than the 5.9 s of one run before: each stream now decodes its records. With three controllers, each serves a third of them.

What remains is etcd's index, which one goroutine builds, and the three indexes of our own, which are built one after another.
