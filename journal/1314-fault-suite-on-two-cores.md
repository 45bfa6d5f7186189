# 1314: The fault suite saturates two cores

**Found by** a run of the suite on pairs of cores of a machine with load averages of 200 to 1,300.

| Run | Result |
| --- | --- |
| All but the fault suite, and the race phase, on two cores | Two tests failed, within one minute in which sandbox starts stalled for 20 s: that of [1312](1312-slow-restore-doubled-a-wake-count.md), and `TestNoRequestIsLostToConnectionReuse` with `wake_timeout`. The slowest package took 18 minutes |
| The same as an ordinary user, on four to six cores | One test failed: [1313](1313-socket-filter-needed-root.md) |
| The fault suite, on two cores that other work shared | 7 of 12 scenarios failed. One was also run at `2161006`, and failed there too |
| The fault suite, on two cores that other work mostly avoided | 31 of 35 scenarios passed, in 77 minutes. The other 11, which include the random and upgrade scenarios, were not run |

**Cause.** The load is open-loop, and in these scenarios it needs more than two CPUs. The first three are those that had failed.

| Scenario | CPUs used of four, under load; all passed | On two cores | `2161006` on two cores, one run |
| --- | --- | --- | --- |
| `TestHostsDrainInTurn` | 2.9 to 3.2; `2161006`: 2.5 to 3.2 | 200 `unavailable` | Passed |
| `TestCapOneAcrossRolloutsAndFailover/pause` | 2.4 to 3.0 | Stopped 6 minutes after the repair | Passed, in 234 s |
| `TestRouterMissesTheMoveOfAllReplicas` | 2.4 to 2.8 | Passed twice | Passed |
| `TestRandomFaults/seed-1` | 2.5 to 2.8 | Passed, on shared cores | Not run |
| `TestRandomCrashesDuringRecovery/seed-1` | 2.2 to 3.2 | Readiness probes timed out, on shared cores | Not run |
| `TestRollingUpgrade` | 2.2 to 2.9 | A drain timed out, on shared cores | Not run |

In the first three, the two cores were at least 95% busy with either version. The drain scenario uses about 10% more CPU than at `2161006`, which had no margin either.

In the failed drain scenario, the load generator ran up to 4.4 s late, and the median latency of a service below its cap reached 5.9 s.
All `unavailable` answers were for two services at their caps, on all routers. A 429 needs a round in which every slot has a delivered request. In an instrumented run on shared cores,
rounds took 110 to 330 ms on average, and only 4% to 23% of those with demand above the cap found that. In the others, a slot was unused or its request undelivered.
A request that gets neither a slot nor that proof ends with `unavailable`, which promise 4 allows when hosts stall.
The router scenario's 11 refusals have the same code, duration and kind of service, but did not recur, so their cause is inferred.

The cap scenario waits for its own deploys while the common load continues. Builds fell behind: 67 deploys waited for one, and services take turns in that queue.

**Wrong guess.** [555](555-refusal-beside-failing-wake.md) removed the refusal after 44 consecutive rounds with undelivered requests. The longest such sequence was 11, so that refusal would not have occurred.

**Changes.** These scenarios, with all random seeds and rolling upgrades, are skipped below four CPUs, the number that the suite reserves for a cluster. `TestUpgradeAcrossProtocolVersions` has a smaller load, and passed on two cores.
The upgrade scenarios compile their releases before any cluster starts. With an empty build cache, those compilations had shared the two cores with clusters for 13 minutes.
`scripts/test` gives the whole package 240 minutes in place of 120. No scenario's limit changed.
