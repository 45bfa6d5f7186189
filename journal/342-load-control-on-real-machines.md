# 342: Load control on real machines

## Method

One-core hosts in three zones, joined by tunnels that use their cores: 12 hosts with 6 routers, then 120 hosts with 48 routers on twelve
6-core machines, which also ran the generators. The workloads are `bench/workloads/overload/`, over plain HTTP/1.1, in one project.
Wakes are of `bench/testapp`, with 120 images that were probably cached. **Every figure is from one run.** The released build was not run beside it, and neither was the promise checker.

The neighbors, the tunnels and the hypervisor leave an app about 70% of a core. So capacity is the best period of `capacity.json`:
176 requests/s on 12 hosts, and 1,635 on 120. In one zone, stolen time was 5 to 55% of a host's user time.

## What failed

| Symptom | Cause | Change | Goodput with 1 s timeouts |
| --- | --- | --- | --- |
| Served p50 of 550 ms for 50 ms of work | Stolen time is in neither cgroup counter. A spinner showed 45% in single samples, and each "idle" one admitted eight requests | Idleness must last 50 ms; no growth for 50 ms after a busy sample | One service, 12 hosts: 90 → 160/s. The app also changed from boot to clone, and main moved on |
| One of four services completed nothing | Before the overload flag, routers deliver requests just before their timeout. Each abort freed the limit, while the app kept the work | Abandoned requests count until the instance is not busy | **Simulated:** 0 → over 90%. Cluster, 12 hosts: **no gain**, 110 → 108/s, with half the timeouts |
| Half the hosts were underused for 10 s | Probably one stalled host marked its zone as lossy, which outranked any queue | The mark adds 100 ms to a host's cost | This row and the next two were deployed together. 120 hosts: 1,182 → 1,456/s for one service, 548 → 812/s for the cluster |
| Busy instances held 10 to 20 requests | More stolen time | An instance with costly requests stays busy down to 25% | |
| Up to 34 requests before a first answer | Probably waits for the pager, which look idle | `io.pressure` counts as waiting | |

Wrong guesses and dead ends:

- I took the slow rise on 120 hosts for a slow spread. All hosts had answered within 2.4 s.
- No growth of the limit before an instance's first answer: each new instance then returned long polls (**simulated**).
- Staying busy down to 25% for every app cost an app that computes and then waits (89%). A refill of four times the answers repaired that, but took the **simulated**
  step from 468 to 520 ms. The last runs below had this variant. Main applies it only below two answers per 50 ms, which covers the overloaded app; that exact code has not run on these machines.
- The test app first measured its CPU time with `CLOCK_THREAD_CPUTIME_ID`. Sandboxes pass that call to the host process, so the app hardly ran, never looked busy, and crashed with over 400 threads.

## Targets, on 120 hosts

Rows marked * ran before the last three changes. No stream was cut in any run without a fault.

| Case | Target | Measured | |
| --- | --- | --- | --- |
| One service at 4.4 times capacity; timeouts 1, 5, 60 s | 90% after 2 s | 89%, 93%, 95% | **Missed** at 1 s; met |
| Its refusals after 2 s | p99 200 ms | 83, 83, 81 ms; about 1 s before that | Met |
| Forty services, likewise | 85% after 2 s | 50%, 77%, 82%. With 1 s it was still rising, to 70% after 9 s | **Missed** |
| Their refusals after 2 s | p99 200 ms | 310, 137, 118 ms | **Missed** at 1 s; met |
| Neighbors of one service; p99 warm and cold | 2x, no refusal | 16 → 38 ms, 41 → 83 ms; none refused | **Missed** |
| Neighbors of forty | | 16 → 68 ms, 43 → 155 ms, and 287 and 751 ms in the first 2 s; none refused | **Missed** |
| Neighbors of a spinning app | | 20 → 35 ms, 41 → 74 ms; 43 and 296 ms in the first 2 s; none refused | Met after 2 s |
| Neighbors of 2,000 POSTs* | | 19 → 18 ms, 37 → 53 ms; none refused | Met |
| 2,400 wakes/s of 6,700 clones, 100 ms of CPU each | 90% of the peak; prompt refusals; normal after 2 s | 561/s with the neighbors' wakes, and 62 timeouts/s. Refusals at p99 64 ms. Cold p99 193 ms from 2 to 5 s afterwards, against 41. The peak was not measured here | Recovery **missed** |
| The same on 12 hosts*, 360/s | | Clones: 76/s, against 84/s at 108 offered with fewer neighbors; refusals 31 ms; cold p99 58 against 49 ms. Boots, one change earlier: 59/s against 55/s; 36 ms; 34 against 36 ms | Met |
| 35,000 requests/s* | p99 2x | 24 → 41 ms; 246 ms during the 4 s ramp | Met |
| Deploy at 6,700 requests/s, default cap* | p99 2x, no refusal | 27 ms; 28 before and 15 after; none refused | Met |
| Dormant to 10,000 requests/s | First second 500 ms | 762* and 621 ms; none refused | **Missed** |
| 2,500, 5,000, 10,000 requests in 100 ms | All within 1 s | 634, 565, 824 ms; 54 instances for the last | Met |
| 6 hosts, 4 routers and a controller cut off | p99.9 200 ms | 108 ms through two zones' routers; no failure | Met |
| Then a zone, which left no controller majority | | 129 ms; 46 of 123,088 got `host_lost` after 6.5 s | Met |
| That zone's `/readyz`, polled without HAProxy | Unready in 5 s | Within 3.1 s. The other zones stayed ready | Met |
| 2% packet loss between two zones | Spread service 2x | 40 ms from the affected zone; 42 ms before, and 19 to 24 ms in other runs | Met, narrowly |

Not measured: 8-core hosts, a killed home, a service without a replica, slow hosts, and HTTP/2 uploads.

## Open

- With forty services, new instances still joined after 9 s. Each takes eight requests before its first sample, which is over 1 s of work on a shared core. Reporting a service's known cost to new holders would avoid that.
- A flood of wakes refuses the neighbors' wakes equally, four in five. The wake queue has no fairness between projects.
- A router that was cut off together with two hosts of each zone became ready again, since one answer makes a zone count as reachable.
- Deploys of one shared artifact ran at 40 to 110 a second, because each verifies all its blobs on the controllers.
