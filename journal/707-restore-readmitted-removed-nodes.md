# 707: A restore readmitted removed nodes

**Found by** the `operator` tester. A host that was removed before the backup became active, and ran an app with a later secret.

**Cause.** A node was only a name, and a removal was a state in a table that backups omit.

**Fix.** A certificate has a join time, which renewals keep. A table of removals has, for each name, the last revoked join time. Backups and feeds include it. Certificates and removals of earlier releases have the time zero.

I chose a time over a random ID. A list of revoked IDs misses earlier machines of the same name, and a list of valid ones misses nodes that joined after a backup. `Join` issues a time after the last removal, and a removal covers the registered time, so clock skew cannot lock a new node out.

**Test.** `TestRemovalAndDrainOutliveNameReuseAndRestore`. It fails with a build of 2161006.

**Cost.** A table, a certificate field and optional record fields. During a rolling upgrade, a removed name can be joined again only through an upgraded controller.
