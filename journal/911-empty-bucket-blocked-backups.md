# 911: A bucket that had lost everything blocked all backups

**Found by** the `recheck` tester, from reading the code. After every object was deleted, `cirrus backup` failed with "check its name and prefix", so the records, keys and secrets could not be saved either.

**Cause.** Entry 761 takes an empty bucket for a wrong `--artifact-bucket`. Nothing recorded where an artifact had been stored.

**Fix.** An artifact's record has a hash of the endpoint, bucket and prefix. If it equals the controller's, missing files are a loss: the backup names the revisions and keeps the earlier file. Otherwise an empty bucket still fails the backup, and the error now says that any deploy ends that.

**Test.** `TestBackupSavesTheRecordsAfterTheBucketHasLostEveryObject`.

**Cost.** An optional field of nine bytes. Artifacts of earlier releases lack it.
