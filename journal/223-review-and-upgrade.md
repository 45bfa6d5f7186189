# 223: A review of the changes since `f1c3041`, and the upgrade from it

A model that wrote none of the changes read them and ran the checks below. It found no broken promise.

## The upgrade

No test had run two versions together. `TestRollingUpgrade...` starts 3 controllers, 5 hosts and 3 routers from `f1c3041`, under the fault suite's load
with a spread service and streams of up to 8 s. Each ran once, without a violation.

| Order | New version | Operations | Deploys | Errors other than 429 |
| --- | --- | --- | --- | --- |
| Controllers, hosts, routers | `0312e3b` | 24,498 | 106 | 919 refused connections and 2 closed ones |
| Part of each role, 12 s in that state, then routers, hosts, controllers | `f6da150` | 27,609 | 118 | 961 and 9 |
| Part of each role; then an old and a new host are paused until dead | `f6da150` | 32,138 | 134 | Those that the pauses and the restart explain |

The clients have no load balancer and do not retry, so they keep using a stopping router. The nine closed connections were idle keep-alive ones; the first run did not log its two.
The 99 snapshot files of the old version were not rewritten.

Separately, the new version resumed an old `cirrus dev` directory with its sealed snapshot, boot layers, logs, tokens and retained revision, and restored an old backup in seven of eight attempts.
In the other, the cluster was not ready after 10 s, during a stall like the one below; its logs were not kept.
Each read of the API answered a `GET` with 401 without a token, and with 403 for a join token or another project's data.

## A false alarm

`TestRandomFaults` with seed 1799396862 reported one refusal below a cap of 4. Four requests were waiting for a restore, and three of them later got `wake_timeout`.
The checker had counted no refused request as open. It now counts those, and `wake_timeout` itself still needs a fault.

Restores took up to 10 s on all hosts in that minute, while warm requests were unaffected. I suspected the new CPU weight and large folios. But a cluster of the
released code on other CPUs logged failed restores within 10 ms of this one's, five times. `TestSlowMachinesStarvedHostsCutNoStream` ran then. Its starved
processes probably held a kernel lock that restores need; I did not identify it.

## The promise check

Each run has three random schedules with new seeds, and throw-away scenarios for HTTP/2 and TLS clients, a hot service's failover, quiet sessions and a Node app.

| Commit | First seed | Result |
| --- | --- | --- |
| `0312e3b` | 1799396862 | One scenario of seven failed: the false alarm above |
| `0abe91c` | 1799399305 | No violation in 112,645 operations |
| `3d9bc51` | 1799399622 | No violation in 108,446 operations |

`8ecb837` lowers all instances' CPU weight during an overload, and did not retry a failed reset. `3d9bc51` does.

## Tests that changed

| Test | Change | Verdict |
| --- | --- | --- |
| `TestSuddenLoadOnSmallMachinesSpreadsInOneStep` | Lost its upper bound on hosts | Weaker. `TestFirstSpreadHasAtMostTwiceTheNeededHosts` now bounds the doubled spread |
| `TestBurstDelaysNeitherPingsNorOtherServices` | Accepts requests that return to the router | Weaker, by the new design. A burst of 3,000 through real routers was served in full |
| `TestOverloadRejectsTheNewestRequestsOfTheBackloggedService` | Its successor does not require that another service is spared | Weaker; see [224](224-refusals-beside-a-flood.md) |
| `TestOverloadDetector...`, `TestQueueDetector...` | Deleted with their types | The new trackers have their own tests |
| The leak check | Escrow readers count only in the total of goroutines | Still bounded by the number of peers |
| `BenchmarkDormantMemory`, `BenchmarkControlPlane` | New methods | Their figures are not comparable with earlier ones |
