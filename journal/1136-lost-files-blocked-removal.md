# 1136: A service with lost files blocked the removal of its hosts

**Found by** the `manual` tester, after restoring a backup that lacked one revision's files. The removed host kept draining, although no node had anything to copy.

**Cause.** A new replica never caught up while an artifact was missing, and since [1062](1062-removal-dropped-uncopied-replicas.md) a removal waits for that.

**Fix.** A joining host skips a revision if the controllers deny having its files and every other replica denies having its snapshot. A host of another compatibility class now answers `failed_precondition`, which is no denial.

**Rejected.** Skipping on the controllers' answer alone would move homes away from hosts that still serve the revision.

**Test.** `TestJoinSkipsARevisionOnlyIfNoNodeHasIt`.

**Cost.** The removal of a host that still has such a revision waits for a new deploy, the service's deletion or SIGTERM. [1603](1603-corrupt-blob-blocked-a-removal.md) limits that to shards with fewer than two other copies.
