# 1602: Deleted services blocked a removal

**Found by** the `operations` tester. `cirrus node remove` refused because four apps failed to boot on the successor. 15 s after their deletion it still named three of them.

**Cause.** A deletion starts no prefetch, so the host reported the failure until its next retry, up to 15 minutes later.

**Fix.** The report lists only revisions that are in the catalog, have traffic, and belong to a shard that the host replicates.

**Test.** `TestFailedRebuildOfADeletedServiceIsNotListed`.

**Cost.** None.
