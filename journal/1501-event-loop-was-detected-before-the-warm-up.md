# 1501: The event loop was detected before the warm-up

**Found** by reading the code. A Node app whose warm-up request started a Python server still counted as an event loop, so the host delayed its closes although another program had a socket. No failed request was shown.

**Cause.** `detectEventLoop` ran before the warm-up, and so did not describe the saved processes.

**Fix.** Its check of the processes runs again after the warm-up. The first fix moved the scan of scripts there too, which caused [1650](1650-snapshot-in-the-middle-of-a-task.md).

**Test.** `TestServerThatAWarmUpRequestStartsRulesOutAnEventLoop`.

**Cost.** The handlers of such an app lose the 250 ms after their last byte, as if it had started that program during its boot.
