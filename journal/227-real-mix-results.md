# 227: The real mix after the pager and suspension

All runs used `fb093d2`, on VMs that ran nothing else. `docs/operating/performance.md` has the totals. Cells are the median and range of three
runs. Each of three VMs ran `eb3fcdb` and `fb093d2` alternately; `eb3fcdb` had no decrypted cache. With 5,000 background requests/s the host was
62 to 71% busy, so the workload now has 2,500. With few wakes in a row, p99 is the slowest.

| Default settings, 150 services | Wakes per run | p50, ms | p99, ms |
| --- | --- | --- | --- |
| first wake without load: all | 150 | 114 (109–130) | 723 (708–848) |
| later wakes without load: all | 1,650 | 33 (33–34) | 480 (268–543) |
| timer bursts: all | 91 | 180 (131–193) | 604 (411–692) |
| all | 597 | 38 (37–43) | 257 (197–284) |
| django with database, clone | 47 | 37 (33–41) | 398 (243–495) |
| django, clone | 50 | 25 (22–26) | 139 (79–203) |
| express with database, boot | 48 | 40 (36–45) | 136 (133–187) |
| express, clone | 49 | 20 (18–20) | 134 (98–172) |
| fastapi with database, boot | 49 | 48 (45–61) | 226 (183–554) |
| fastapi, clone | 51 | 32 (32–37) | 278 (92–377) |
| go with database, boot | 52 | 19 (17–20) | 147 (71–158) |
| go, clone | 53 | 13 (13–14) | 86 (55–87) |
| java with database, boot | 49 | 73 (62–78) | 245 (242–409) |
| java, clone | 51 | 48 (38–55) | 180 (154–422) |
| nextjs with database, clone | 46 | 68 (66–85) | 241 (197–284) |
| nextjs, clone | 52 | 64 (61–76) | 253 (204–266) |

| `--warmup`, 48 services | Wakes per run | p50, ms | p99, ms |
| --- | --- | --- | --- |
| first wake without load: all | 48 | 36 (23–55) | 573 (200–805) |
| later wakes without load: all | 528 | 16 (15–22) | 133 (116–144) |
| timer bursts: all | 28 | 76 (72–107) | 311 (300–448) |
| all | 179 | 22 (17–23) | 162 (155–279) |
| django, clone | 30 | 15 (15–15) | 46 (41–62) |
| express, clone | 32 | 10 (8–14) | 132 (81–144) |
| fastapi, clone | 31 | 22 (17–27) | 58 (49–172) |
| go, clone | 30 | 11 (10–12) | 59 (22–92) |
| java, clone | 29 | 68 (67–76) | 161 (132–279) |
| nextjs, clone | 27 | 50 (32–80) | 176 (161–310) |

The mode in these tables is the revision's. Many of those wakes were resumes.

## Other results

- The median and p99 are about four times better than the first release's. No app meets its p99 target under load.
- Warm requests beside the wakes had a p99 of 25 (16–35) ms, against 224 (121–439) with the first release.
- The slowest of the 200 requests after a wake took 20 (17–20) ms at the median, without load.
- An earlier run of `03cbb51`, with 48 services, had 45 ms at p50 and 387 at p99. On one core, at 1.2 wakes/s, it refused 14 of 72 wakes.
- **240 services were much worse than 150:** p99 2,465 ms in one run. Those look like boots. The VM had 23 GB of free disk, and 300 services
  had filled it earlier, 15.7 GB of it with artifacts. So the guess is that suspension was refused for lack of space. That is unverified.
- On one core, Next.js did not finish 250 warm-up requests within the default boot timeout, so that configuration has no figure.
- The local benchmark restarts the host after the deploys, so the first wake of an app in boot mode is a boot.
- CPU per warm request with TLS rose from 58 µs (57–60) to 73 (71–77) at `55ef19d`, in three alternating runs. The shares of `crypto/tls` and of the new
  load control were not separated.

## Where the time goes

At `03cbb51`, `cirrus status` showed for five resumes of FastAPI: disk 10 to 81 ms, restore 23 to 43, app 12 to 193. By 364 and 400, resumes of
Node and Java load two to three times the pages that they access, 40% of a checkpoint re-encodes unchanged pages, and a route's first use costs Java
about 150 ms. Those are the next things to remove.
