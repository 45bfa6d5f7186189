# 1214: A start kept waiting for a stop whose report had expired

**Found by** the `successors` tester, by reading the code: a start could wait 11 s for a queued stop on a dead host.

**Cause.** The expiry of a report removed it, but did not release the starts that already waited.

**Fix.** It releases them, 7 s after the last report.

**Test.** `TestWaitForAStopOnAnotherHostIsBounded`.

**Cost.** A partition of 7 s also ends the wait.
