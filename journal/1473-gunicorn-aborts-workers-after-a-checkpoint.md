# 1473: gunicorn aborts the workers of a deploy's boot

**Found by** the `workers` tester. In 11 concurrent deploys, all 10 apps with `gunicorn --timeout 3` lost the lifespan shutdown of both workers, which died of SIGABRT. The control with 120 s passed, and the default of 30 s showed no timeout. No client request failed.

**Cause.** The boot is paused during its checkpoint. Unlike a restored instance, it keeps its old heartbeat files, so the arbiter takes the pause for a hang.

**Fix.** After a pause of 100 ms or more, a deploy's checkpoint resumes the app with the stages and the idle scanner of a restore. At first an aborted suspension did too, which [1670](1670-aborted-suspension-waited-for-busy-children.md) undid. The order alone cannot suffice, so two more steps match a restore:

- The kernel restarts `select` and `ppoll` with the time that remained, so a sync worker would sleep on. The checkpoint subtracts the pause from those timeouts. `EINTR` would be visible to an app that is never restored.
- uvicorn's worker sends a heartbeat only at every tenth tick. The host renews the change time of gunicorn 20's heartbeat files before a parent resumes.

**Mistake.** The first version scanned every process of the machine, and so held the parent for 30 s. The test passed, and only its duration showed that.

**Open.** gunicorn 25 stores the monotonic time in its heartbeat files, which the host does not recognize. It still aborts uvicorn's workers: `TestWorkerThatCountsTicksSurvivesASlowCheckpoint`.

**Test.** `TestGunicornAbortsNoWorkerAfterASlowCheckpoint` makes the arbiter check its workers immediately after the pause, and waits for that check. All three cases failed in three of three runs without the fix.

**Cost.** A deploy waits until the app's child processes are idle, within the bounds of a restore's stage. This was not measured.
