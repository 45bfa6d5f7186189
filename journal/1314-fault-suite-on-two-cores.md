# 1314: The fault suite saturates two cores (open)

**Found by** a run of the suite on pairs of cores of a machine with load averages of 200 to 1,300. No run on an idle machine was possible.

| Run | Result |
| --- | --- |
| All but the fault suite, and the race phase, on two cores | Two tests failed, within one minute in which sandbox starts stalled for 20 s: that of [1312](1312-slow-restore-doubled-a-wake-count.md), and `TestNoRequestIsLostToConnectionReuse` with `wake_timeout`. The slowest package took 18 minutes |
| The same as an ordinary user, on four to six cores | One test failed: [1313](1313-socket-filter-needed-root.md) |
| The fault suite, on two cores that other work shared | 7 of 12 scenarios failed. One was also run at `2161006`, and failed there too |
| The fault suite, on two cores that other work mostly avoided | 31 of 35 scenarios passed, in 77 minutes. The other 11, which include the random and upgrade scenarios, were not run |

**Open.** `TestHostsDrainInTurn`, `TestRouterMissesTheMoveOfAllReplicas` and both cases of `TestCapOneAcrossRolloutsAndFailover` failed, mostly with refusals that no fault explains.
The probable cause is saturation: the clusters had 40 to 100 runnable threads, and a profile of the hosts had no dominant cost. It is unverified for each scenario.
In the second, all 11 refusals were for one service at its cap, during a router's partition. It passed on six cores.

**Changes.** The upgrade scenarios compile their releases before any cluster starts. With an empty build cache, those compilations had shared the two cores with clusters for 13 minutes.
`scripts/test` gives the whole package 240 minutes in place of 120. No scenario's limit changed.
