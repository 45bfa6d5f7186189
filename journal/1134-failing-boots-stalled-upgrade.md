# 1134: Retries of failing boots kept an upgraded host unready

**Found by** the `manual` tester. With eight apps whose database did not answer, the host was ready after 83 s and 33 boots, where one pass takes 20 s.

**Cause.** Readiness needed an empty prefetch queue, and retries use the same queue.

**Fix.** Only first attempts count, beside the platform's failures of [1132](1132-ready-without-snapshots.md).

**Test.** `TestRetryOfAFailingAppIsNotPending`.

**Cost.** One map entry for each queued service.
