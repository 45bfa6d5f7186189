# 785: A node that joined during an upgrade was revoked

**Found by** the `runbook` tester. A router reused a removed name through a controller that was not yet upgraded, and was refused.

**Cause.** The previous release signs every certificate with the join time 0. The first upgraded leader revoked that time for each name that the previous release had removed.

**Fix.** The leader revokes those names only once every controller answers with the new release. Until then a removed node is recognized by its disk, as before.

**Test.** `TestRemovalByEarlierReleaseIsRevokedOnlyAfterTheUpgrade`.

**Cost.** If a name is reused before then, its earlier certificate is never revoked.
