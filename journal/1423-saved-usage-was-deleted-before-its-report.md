# 1423: Saved usage was deleted before its report

**Found by** reading the fix of [1332](1332-restart-discarded-unreported-usage.md), and then shown by a test.

**Cause.** After an outage, the meter repeated its first failed report, deleted `usage-v1`, and only then sent the rest of the outage's usage. A crash during that report lost it.

**Fix.** The meter rewrites the file with the reports that it is about to send, and deletes it after their confirmation. If it cannot rewrite the file, it deletes it first, so a full disk blocks no report; a crash then still loses that usage.

**Test.** `TestCrashDuringAReportKeepsSavedUsage`.

**Cost.** One more synchronous write at the end of an outage.
