# 1650: A large Node app was saved in the middle of a task

**Found by** the `devices` tester, as a regression of [1501](1501-event-loop-was-detected-before-the-warm-up.md). With 50,000 scripts, 6 of 6 services answered their first request with an expired token.

**Cause.** The scan of the scripts for `maxConnections` followed the last wait for quiescence. A task that started during it was saved in progress, so each clone published a result from the time of the deploy.

**Fix.** The scan precedes the warm-up again. Only the check of the processes is repeated afterwards.

What remains between that wait and the checkpoint is the check of the accept queue and reads of `/proc` for each process, including `smaps_rollup`. None depends on the artifact's size. A task can still start in that interval.

**Test.** `TestScriptsAreScannedBeforeTheWarmUp`.

**Cost.** A uvicorn app whose warm-up starts a Node server does not count as an event loop, because its scripts were not scanned.
