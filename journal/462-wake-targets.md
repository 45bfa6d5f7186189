# 462: Each wake target, measured

`docs/operating/performance.md` has the totals. The 300 services with default settings, the one-core runs and the next 200 requests used `de547d7`, and all else `3d7c76e`.
Neither has the memory search that `6437f3d` adds to a JVM's suspension. Hosts had 4 of a VM's 7 or 8 vCPUs, and the controller's data was on tmpfs.
Times are overhead in ms, as the median and range of three runs on three VMs.

## By app, with 300 services

The mode is the revision's. Most wakes of Python and Next.js, and all with `boot`, were probably resumes. A default run has about 50 wakes for each row, so its p99 is the slowest.

| App | Default p50 | p99 | `--warmup` p50 | p99 | Target |
| --- | --- | --- | --- | --- | --- |
| Express, clone | 17 (15–18) | 91 (87–167) | 10 (10–24) | 66 (39–182) | 8 / 20 |
| With a database, boot | 29 (27–30) | 97 (74–108) | | | |
| FastAPI, clone | 24 (22–26) | 250 (80–275) | 23 (21–53) | 71 (64–240) | 8 / 20 |
| With a database, boot | 28 (28–30) | 131 (98–143) | | | |
| Java, clone | 39 (37–40) | 124 (94–125) | 32 (25–67) | 101 (99–304) | 8 / 20 |
| With a database, boot | 49 (46–50) | 175 (158–308) | | | |
| Go, clone | 14 (13–14) | 47 (39–64) | 12 (10–26) | 43 (32–199) | 8 / 20 |
| With a database, boot | 19 (18–20) | 73 (66–169) | | | |
| Django, clone | 26 (26–26) | 183 (66–219) | 24 (21–45) | 90 (47–234) | 15 / 40 |
| With a database, clone | 28 (27–33) | 94 (84–189) | | | |
| Next.js, clone | 39 (38–41) | 205 (113–326) | 39 (32–85) | 151 (133–532) | 15 / 40 |
| With a database, clone | 52 (45–56) | 118 (100–118) | | | |

**Every app misses both of its targets.**

## The other targets

| Target | Result |
| --- | --- |
| One core: 2.5 times those targets | Missed: 47 / 345 |
| First wake, standby, unseen route: p99 80 | Missed: 112, 109 and 343. The unseen route serves a file, which loads more code in most of the frameworks |
| The slowest of the next 200 requests within 20 ms of a cached restore's | Met at the median of 7 wakes, in one run, by Express (23 against 6), FastAPI (12, 4), Java (14, 5), Go (7, 4) and Next.js (27, 16). Missed by Django (46, 5). The cached restore is `eb3fcdb` with its decrypted cache |
| Seven at once on one core: 250 | Missed: p50 272, slowest 816 |
| 200 at once on 16 cores: 600, and no failure | Scaled to 50 on 4. Missed: slowest 1,294, without a failure |
| Beside deploys: p99 within 1.5 times | Met for one deploy at a time: 70 and 87 with 30 services, against 88 and 101 with 300 on the same VMs. Copies and repairs were not measured |
| CPU time of a cycle: 100 | Missed, except by Go in one of two runs: Go 133, 78; Express 153, 135; FastAPI 273, 230; Java 331, 262; Next.js 343, 331; Django 442, 402. That is all the time of the host's one CPU, with three more requests and about 16 ms of the idle host |
| 1,000 services on 16 cores: the same p99 | Scaled to 300 on 4. Met: 158 (127–171) without a database, against 184 (127–199) for 48 services on the same VMs |

With 7 to 10 GB of the disk free, the earlier p99 of 2.5 s for 240 services did not recur. Its cause remains unproven.

## Against the first release

48 services without a database, alternately on each VM. `eb3fcdb` had no decrypted cache, and two earlier wakes instead of 12, since it learns nothing from them.

| | p50 | p99 | Seven at once, p50 |
| --- | --- | --- | --- |
| Default, `eb3fcdb` | 155 (116–156) | 1,271 (1,193–1,716) | 539 |
| Default, now | 28 (24–29) | 184 (127–199) | 87 |
| `--warmup`, `eb3fcdb` | 115 (93–145) | 1,146 (894–1,464) | 426 |
| `--warmup`, now | 22 (18–22) | 123 (95–156) | 81 |

## Steal time

In most runs the hypervisor withheld 0 to 18% of the busy time. The exceptions explain the widest ranges:

- The worst run with `--warmup` and 300 services had 46%. That VM was too slow to finish the five cases that have only two runs, so they lack its results.
- The worst separate host lost 26 to 40% of all its time, and its warm requests took 1.2 s at the median.
- Three one-core hosts on one VM had 66%, with a p50 of 98 (90–104) and a p99 of 662 (563–784). I repeated them on three VMs, and published those.
  On that VM, at about 100%, the slowest of the next 200 requests was 64 against 30 at the median.

The separate one-core hosts also ran their network's tunnels on that core.
