# 1203: A restore reused revision numbers

**Found by** a review of the manual, which says that numbers are never reused.

**Cause.** A deploy takes the record's `LastRevision` plus one, and a restore returns that field to its value in the backup. `cirrus recover` can do the same, and a service that was created after the backup has no record at all.

**Fix.** A deploy first raises `LastRevision` to the Unix time of the last restore or recovery, which the cluster record already has. Retention counts revisions instead of subtracting their numbers.

**Rejected.** The nodes that know the later deploys may be gone. A fixed gap would collide when one backup is restored twice.

**Tests.** `TestRestoreReusesNoRevisionNumber`, `TestRecoverAtNewAddressMovesRunningNodes`, `TestLatestRevisionsAreRetainedAcrossARestore`.

**Cost.** In a restored or recovered cluster, new revisions have ten digits, also the first one of a new service. Two restores of one backup stay apart only if no service averaged more than one deploy a second between them.
