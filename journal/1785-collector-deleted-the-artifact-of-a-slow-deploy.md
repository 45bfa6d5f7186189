# 1785: The collector deleted the artifact of a slow deploy

**Problem.** `TestControllerWithOldDiskDeletesNothingInBucket` failed once on a loaded machine, and its output was not kept. It sets `--garbage-retention` to 2 s.

| Attempt to reproduce it | Failures |
| --- | --- |
| 8 copies on one core | 0 of 24 |
| 6 copies and 40 busy loops on one core | 0 of 12 |
| Pauses of 2 to 5 s of the test process | 0 of 12 |
| Pauses of the controller or of SeaweedFS, or a slow copy of the disk | 0 of 16 |
| A build of 0 or 3 s | 0 of 4 |
| A build of 4 to 10 s | **10 of 10**, with `artifact is incomplete; upload it again` |

The first guesses were that the old disk's store was confirmed by mistake, and that the test listed garbage which a legitimate sweep then deleted. Neither occurred.

**Cause.** An artifact has no reference until its deploy commits. The collector marked it in one pass and deleted it in the next. The commit detected that and the client uploaded again, but each attempt took as long, so all three failed.
Nothing was lost, and the default of an hour hides it. It is the only failure that was reproduced, so it is the probable cause of the original one, not a proven one.

**Fix.** `Persist` holds the artifact until the deploy ends. The leader skips its own holds, and another controller clears the collector's mark four times in each retention period. A hold ends with its process, and the commit's check remains.
A stored lease was rejected without a trial: it adds a write to every deploy, and an expiry. Raising the test's retention would have left the product's limit.

**Tests.** `TestDeployThatOutlastsTheRetentionKeepsItsArtifact`, `TestHoldOfAnotherControllerKeepsAnArtifact`.
