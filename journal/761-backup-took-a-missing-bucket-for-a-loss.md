# 761: A backup omitted files that were intact in the bucket

**Found by** the `runbook` tester. A backup through a controller without `--artifact-bucket` exited with 0 and had no app's files. The previous release failed instead. A new host that selected such a controller could start no stored app.

**Cause.** Entry 717 took "not found" for proof of a loss. But a controller asked only its own bucket, if it had one, and the other controllers' disks.

**Fix.** A controller that is asked for a blob also reads its bucket. Before a backup omits an artifact, it reads it again, and fails if the artifact belongs in a bucket and this controller has none, or one without any blob. A controller without the flag is unhealthy while the store has such an artifact.

**Test.** `TestBackupDoesNotTakeAWrongBucketFlagForALoss`.

**Cost.** A blob that is missing everywhere costs a listing on each controller. If the bucket has lost everything, backups fail until the next deploy.
