# Wakes that boot, and resumes of Bun and Rust

`cirrus-bench real-mix` with default settings, one host on 4 cores, a distinct image per service (sizes not recorded), files evicted.
The build was b0922aa before its last rebase, with temporary patches that logged each start and admitted the other apps.
The 32-core machine had a load average of 230 to 730 in run 1, and of 110 to 230 in run 2. So the latencies do not settle the targets.

## Share of boots

36 services, three earlier wakes, then 60 s under load. Run 1 also had Bun, Rust and PHP services by mistake, which are not counted.
The local benchmark restarts the cluster after its deploys, which ends every suspended instance. Each service's first wake is therefore left out;
a third of those boot.

| Run | Wakes | Resumes | Boots | Share |
| --- | --- | --- | --- | --- |
| 1 | 167 | 93 | 7 | 4.2% |
| 2 | 279 | 174 | 1 | 0.4% |

The target is under 1%. Every boot had one cause: the idle instance waited over `saveQueueTimeout` (3 s) for one of the two save slots,
on cores that were 90% busy. A longer timeout would hold idle memory for longer, and was not tried.

## Bun and Rust

12 services each, without a database. Overhead in ms, p50 / p90 / p99. Up to seven wakes of run 1 were boots.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Bun, wakes 2 to 6 without traffic (60 samples) | 72 / 113 / 154 | 53 / 108 / 182 |
| Rust, likewise | 10 / 29 / 107 | 4 / 15 / 55 |
| Bun, beside 5,000 requests a second (about 50 samples) | 175 / 328 / 640 | 89 / 211 / 258 |
| Rust, likewise | 59 / 176 / 302 | 19 / 110 / 386 |
| A boot without traffic, p50: Bun; Rust | 143; 19 | 95; 19 |

Both miss the p99 target of 20 ms here. Bun's resume is only twice as fast as its boot; the cause was not examined.
The load generator lagged by seconds in both runs.
