# 649: One wake ran an overdue job in two clones

**Found by** the `sleepers` tester. A job of 2.5 s ran twice for one request.

**Cause.** The wait of [635](635-first-request-overtook-a-timer.md) outlasted the 2 s after which the gate takes a restore for hung and starts another.

**Fix.** The driver reports that wait, and the gate then starts no second instance, as for a resume.

**Test.** `TestWaitForATimerThatGetsNoReply`.

**Cost.** None.
