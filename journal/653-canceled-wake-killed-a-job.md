# 653: A canceled wake killed a clone in its overdue job

**Found by** the `sleepers` tester. After SIGINT to the host, 7 of 8 clones got no SIGTERM.

**Cause.** After the wait for overdue timers, a `select` chose at random between success and the canceled context, whose branch sent SIGKILL.

**Fix.** Success wins, and a clone that has run with the real network gets its shutdown timeout.

**Test.** `TestWaitForATimerThatGetsNoReply`.

**Cost.** None.
