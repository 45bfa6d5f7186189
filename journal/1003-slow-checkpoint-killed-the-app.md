# 1003: A checkpoint that took over 60 s killed the app

**Found by** the `audit` tester, in the code.

**Cause.** The timeout for threads that cannot be stopped covered the whole save, including disk writes and pauses of the host.

**Fix.** After 60 s the save fails at its next step, so the app continues and gets SIGTERM. It is killed only if one traced thread makes no progress toward its stop in 20 consecutive samples over 60 s, since nothing else ends that wait.

**Tests.** `TestSlowCheckpointLeavesTheAppRunning`, `TestCheckpointKillsAnAppWhoseThreadCannotStop`.

**Cost.** One goroutine for each save. The first sample is after 3 s.
