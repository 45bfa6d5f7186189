# 638: A request preceded a loading timer, and one 503 slowed all boots

**Found by** a tester who reproduced the limits that the journal had recorded. A Node app that reads its catalog 500 ms after `listen` answered every wake with an empty list.

**Cause.** The snapshot precedes the timer, and each clone's first request overtook the timer's file I/O. Separately, the delay after a first status 503 never decreased.

**Fix.** For clones and resumed instances, that of [635](635-first-request-overtook-a-timer.md). The first delayed boot now measures when the app last ran, and later boots wait only twice that long. An app that polls keeps the full delay.

**Open:** a plain boot. An app that listens, answers 200 and waits for a timer cannot be told from a ready one without running it for that long, and a container's first request has the same race.

**Test.** `TestFirstRequestFollowsTheWorkOfOverdueTimers`, `TestUnavailableStartStopsDelayingAnAppWithoutTimers`, and `TestBootedInstanceWaitsForALoadingTimer`, which is expected to fail.

**Cost.** See 635.
