# 762: A second loss overwrote the only backup of the lost files

**Found by** the `runbook` tester. With `FILE.before-loss` left from an earlier loss, an incomplete backup replaced the complete one.

**Cause.** The command took an existing `FILE.before-loss` for a copy from the same loss.

**Fix.** The controller names each lost artifact. The command reads the earlier backup, and keeps it under an unused name if it has one of them or cannot be read. Repeated backups after one loss therefore add no files.

**Test.** `TestBackupOmitsAndNamesRevisionWithLostFiles`.

**Cost.** An incomplete backup reads the earlier file.
