# 443: Clone, boot or resume, and the targets of suspension

Three VMs with 6 cores, of which the host has 4. **Their speed changed by up to 2x between runs**, so small differences mean nothing.
Each service has its own image of up to 32 MB, evicted from the page cache. Times are in ms.

## One app at a time

The benchmark of entry 442, before that entry's change, with the app's files cached. One run of 37 wakes, or 7 boots.

| | Go | Express | FastAPI | Django | Java | Next.js |
| --- | --- | --- | --- | --- | --- | --- |
| Overhead p50: clone | **5** | **11** | **28** | **17** | 91 | 106 |
| Resume | 8 | 18 | 36 | 28 | **32** | **40** |
| Boot | 18 | 322 | 394 | 750 | 306 | 992 |
| The app's CPU time in a clone's exit | 2 | 8 | 184 | 532 | 17 | 9 |
| The host's CPU time in a suspension | 64 | 75 | 129 | 212 | 118 | 190 |

A boot never wins. A resume wins where the first request runs cold code. For Python a clone wakes faster, but its exit costs more than a checkpoint.

## Rules

`real-mix --services 36 --earlier-wakes 6 --duration 45s`, half with PostgreSQL. Each VM ran each rule once, in rotated order.

| Suspend | Wake p50 under load | p99 | CPU time of a cycle | MB written per wake |
| --- | --- | --- | --- | --- |
| Nothing (an earlier build; it skipped 10 to 34 wakes) | 197, 118, 192 | 5,027, 2,278, 8,552 | 703, 572, 875 | 0 |
| Boots and costly first requests, as before | 38, 48, 85 | 227, 289, 727 | 256, 248, 411 | 3.0 |
| **Also clones whose exit takes over 100 ms of CPU time** | 31, 45, 87 | 242, 261, 764 | 126, 246, 373 | 3.4 |
| Everything | 34, 44, 58 | 274, 335, 568 | 219, 249, 231 | 3.6 |

The mix does not separate the last three. In an earlier round, suspending everything beat the old rule on all three VMs: p50 47, 49, 81 against 65, 56, 131.
The exit rule rests on that round and on the first table. Suspending everything is simpler and no slower in the mix. It was rejected because it writes the most,
slows Go and Express, and delays every app's SIGTERM. A JVM's first use of a route already selects suspension, after which each route pays once.

## Targets

| Target | Result |
| --- | --- |
| Overhead | Missed: the bold row |
| Bun and Rust, p99 20 | Missed. p50 / p99 without load: Bun 47 / 108, Rust 4 / 12. Under load: 60 / 263 and 7 / 38. With its executable cached, Bun's p50 was 20 on another machine |
| A database 14 ms away through a delaying proxy, p99 20 | Missed. Under load: Go 31 / 69, FastAPI 45 / 196, Express 46 / 240, Java 90 / 322, with 22 wakes each |
| No new connection | Met for FastAPI, Java and Go: none in over 100 wakes. A run that included Express had 12. That fits `pg.Pool`'s own idle timeout of 10 s, which 15 of its sleeps exceeded |
| Under 1% of wakes boot | Met: no instance was refused, stopped or lost in 15 runs with 5,625 wakes. The CPUs were 45 to 75% busy, less than in entry 384 |
| A request during a checkpoint waits under 20 more | Met at the median, 3 to 12. Missed at the maximum: Java 13, Express 20, Django 30, Next.js 56, Go 67, in 21 to 35 aborts each |
| 150 of CPU time for a cycle | Missed in two of three runs |
| 50 GB a day | Missed: 54 GB, extrapolated to 16,000 wakes. With 10 wakes per service, that includes each one's first full images |

A wake that arrives after the commit no longer waits for the old sandbox to end. The p90 of the wait went from 24 to 17 for Express, and from 11 to 8 for Go, in single pairs.
