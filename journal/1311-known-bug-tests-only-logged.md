# 1311: Tests of known bugs passed whether or not the bug occurred

**Found by** a review of `knownbug.ExpectIntermittent`, which only logs. Most callers used it because a stall could hide their bug in one run.

**Fix.** `ExpectInAnyAttempt` repeats a scenario until it shows the bug, and fails after 20 attempts without it. Eleven tests use it, and one uses `Expect`. Each passed 20 of 20 runs, always in its first attempt, and 5 of 5 on two cores.

**Unchanged until [1560](1560-known-bug-tests-missed-their-bugs.md).** `TestH2CAppShutsDownAfterItAbandonsAnUpload` shows a behavior of Node that was seen in one version only. Two cases of the shutdown tests depend on the order of a wrapper's and the host's signals.

**Test.** `TestAttemptsEndAtTheFirstViolation`.
