# 1520: A rolled-back disk repeated its saved usage

**Found by** reading the fix of [1332](1332-restart-discarded-unreported-usage.md), and then shown by a test.

**Cause.** A controller kept the sequence number of only a host's latest reporter ID. It counted every report under another ID as new.

**Fix.** The usage cursor also has the sequence numbers of the host's 16 previous IDs. That covers a delayed report of an earlier process too.

**Open.** A restarted host saves its own usage under the previous process's ID until that process's reports are confirmed, and then sends it under a new ID. An image from that interval still repeats it: `TestRollbackToTheBacklogOfTwoProcessesRepeatsNoUsage`. Saving two IDs in one file was rejected without a trial, because a controller of an earlier release would count both again after an ordinary crash.

**Tests.** `TestRollbackOfTheDiskRepeatsNoUsage`, `TestReportOfAnEarlierProcessIsCountedOnce`.

**Cost.** Each report writes up to about 550 more bytes to the store. A controller of an earlier release drops the previous IDs when it counts a report.
