# 651: Each wake waited 3 s for a server that never replies

**Found by** the `sleepers` tester. A timer wrote metrics in a protocol without replies.

**Cause.** Every upload counts as awaiting a reply, and nothing remembered the timeout.

**Fix.** After such a timeout, wakes of that snapshot or instance wait 250 ms. The observation continues in the background, so a reply restores the full wait.

**Test.** `TestWaitForATimerThatGetsNoReply`.

**Cost.** The first such wake on a host still takes 3 s. After a slow reply, one wake can overtake a timer that needs over 250 ms.
