# 638: A request preceded a loading timer, and one 503 slowed all boots

**Found by** a tester who reproduced the limits that the journal had recorded. A Node app that reads its catalog 500 ms after `listen` answered every wake with an empty list.

**Cause.** The snapshot precedes the timer, and each clone's first request overtook the timer's file I/O. Separately, the delay after a first status 503 never decreased.

**Fix.** For clones and resumed instances, that of [635](635-first-request-overtook-a-timer.md). The first delayed boot now measures when the app last ran, and later boots wait only twice that long. An app that polls keeps the full delay.

For a plain boot, the deploy runs an isolated copy for up to 3 s if a sleep trial saw a timer start I/O. Boots wait 1.5 times as long as that I/O took to start, and then for quiescence.

**Open:** later timers, those without visible I/O, and apps that already have a connection. Such an app cannot be told from a ready one without running it for that long, and a container's first request has the same race.

**Test.** `TestFirstRequestFollowsTheWorkOfOverdueTimers`, `TestBootedInstanceWaitsForATimerThatReadsAFile`, `TestUnavailableStartStopsDelayingAnAppWithoutTimers`, and `TestBootedInstanceWaitsForALoadingTimer`, which is expected to fail.

**Cost.** See 635. A deploy with `--start-mode boot` has one more checkpoint and trial. Each boot of an app with such a timer takes up to about 5 s longer, unless it has a readiness path.
