# 717: One lost blob made every backup fail

**Found by** the `operator` tester. The error named only a digest.

**Cause.** The first artifact error ended the archive.

**Fix.** An artifact that every controller denies having is omitted, with a warning for each of its revisions. Other errors still fail the backup, and name a revision. The command keeps the file that it would replace as `FILE.before-loss`, because that may have the only copy.

**Test.** `TestBackupOmitsAndNamesRevisionWithLostFiles`. It fails with a build of 2161006.

**Cost.** An optional field in `BackupChunk`.
