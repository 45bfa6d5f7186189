# 721: Slow downloads filled a controller's memory

**Found by** the tester who reproduced the journal's open problems. It grew by 45 MiB for each stalled host.

**Cause.** A blob stayed in memory until its response was written, without a limit or a deadline.

**Fix.** At most 64 downloads run at once, and one that writes less than 64 KiB in 5 s fails. Requests of hosts and routers are limited to 32 MiB.

**Test.** `TestStalledDownloadsHoldBoundedMemoryAndFreeTheirSlots`.

**Cost.** Further downloads wait, so many slow hosts delay fast ones.
