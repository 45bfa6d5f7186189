# 851: A wake during a delivery keeps lagging clocks

**Found** as a cost of [650](650-timer-used-a-closed-connection.md), from the code.

**Cause.** A resume for a close omits the sleep from the monotonic clocks, and only a further restore adds it. A wake takes the running instance over, so its clocks lag by up to 30 s until its next sleep. Likewise, a job that arrives after the host has decided to stop an instance for a close misses the whole sleep.

**Fix.** See [893](893-wake-during-a-delivery.md).
