# 1670: An aborted suspension waited for busy children

**Found by** the `checkpoints` tester. A server had eight children whose 3 s job became due during a save. A request that aborted the save took 3.2 s in six of six runs, instead of 9 to 22 ms, and the host replaced the instance.

**Cause.** The fix of [1473](1473-gunicorn-aborts-workers-after-a-checkpoint.md) held the serving parent until each child was idle or had used 100 ms of CPU time.

**Fix.** Only a checkpoint with `LeavesRunning`, whose app serves no client, resumes in stages. An aborted suspension again resumes all processes at once, and changes neither timeouts nor heartbeat files.

**Test.** `TestAbortedSuspensionDoesNotWaitForChildren` failed in three of three runs without the fix.

**Cost.** gunicorn can again abort its workers after an aborted save that outlasts its `--timeout`. `TestGunicornAbortsNoWorkerAfterAnAbortedSuspension` is marked as a known bug.
