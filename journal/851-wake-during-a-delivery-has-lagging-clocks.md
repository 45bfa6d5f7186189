# 851: A wake during a delivery keeps lagging clocks (open)

**Found** as a cost of [650](650-timer-used-a-closed-connection.md), from the code.

**Cause.** A resume for a close omits the sleep from the monotonic clocks, and only a further restore adds it. A wake takes the running instance over, so its clocks lag by up to 30 s until its next sleep. Likewise, a job that arrives after the host has decided to stop an instance for a close misses the whole sleep.

**Not fixed.** The wake would have to wait for the instance to be saved and resume it again, and that save can fail. This was not tried.

**Test.** `TestWakeDuringADeliverySeesTheTimeAsleep`, marked as a known bug. It covers the wake.
