# 1473: gunicorn aborts the workers of a deploy's boot (open)

**Found by** the `workers` tester. In 11 concurrent deploys, all 10 apps with `gunicorn --timeout 3` lost the lifespan shutdown of both workers, which died of SIGABRT. The control with 120 s passed, and the default of 30 s showed no timeout. No client request failed.

**Cause.** The boot is paused during its checkpoint. Unlike a restored instance, it keeps its old heartbeat files, so the arbiter takes the pause for a hang.

**Open.** No fix was attempted.

**Test.** `TestGunicornAbortsNoWorkerAfterASlowCheckpoint` extends the pause beyond `--timeout`. It is marked as an intermittent known bug and only logs the result, because the workers can renew their heartbeats before the arbiter runs.
