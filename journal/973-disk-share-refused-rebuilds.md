# 973: The disk share refused every rebuild of the largest project

**Found by** the `maintenance` tester. Three projects had deployed up to their shares. The upgrade deleted the old snapshots, and all 5 services of the first project got `no_capacity`, with 41 MiB free.

**Cause.** The snapshot of an acknowledged revision was refused if its project held over nine times the free space. Other writers can take that space after the deploy.

**Fix.** Such a snapshot counts toward the share, but is never refused by it.

**Test.** `TestShareDoesNotRefuseTheSnapshotOfAnAcknowledgedRevision`.

**Cost.** One project's snapshots can fill the rest of a disk. The limit remains for artifacts, which a host keeps across an upgrade, so that a project cannot fill a host that newly becomes its replica.
