# 1071: A shutdown of all nodes discarded queued stops

**Found by** the `reservations` tester, as a regression of [1020](1020-mass-stop-exhausts-host-memory.md). A controller, a router and a host with 16 suspended instances got SIGTERM together. 12 flushed, and the host exited after 77 s.

**Cause.** The stops ran three at a time. From 17 s after the last renewal, those that had waited were held for a next lease, which never came.

**Fix.** While the admission lease has expired, every stop is [urgent](1070-successor-overtook-queued-stop.md). The rule that held them is deleted. All 16 then flushed, and the host exited after 11 s.

**Test.** `TestUrgentStopDoesNotWaitForOtherStops`.

**Cost.** Those stops can exhaust the memory, as before 1020. The lease expires 5 s after the last renewal, so a queued stop has 25 s until the survival deadline instead of 30 s.
