# 890: A canceled restore killed a clone that had just started

**Found from** a lead of the `sleepers` tester: a slow disk diverts a wake's requests and cancels its restore. [653](653-canceled-wake-killed-a-job.md) had covered most of that.
Of 1,500 restores that were canceled within 15 ms, at load averages up to 300, 14 still ran an overdue timer and got no SIGTERM.

**Cause.** The driver killed a clone unless it had seen the restore succeed. The app runs before the host has read that reply. The failure of an after-restore hook had the same check.

**Fix.** Both abort the restore, which either keeps the app from running or leaves the reply readable, and then send SIGTERM if it runs. 0 of 1,500 missed it afterward.

**Test.** `TestCanceledRestoreRunsNothingOrSendsSIGTERM`, which failed in 4 of 4 runs without the fix.

**Cost.** A canceled restore returns only after its sandbox has ended. No request waits for that.
