# 641: A rollback to a stored revision failed on a full disk

**Found by** a tester who followed the leads of others. It needed a restart of the host first.

**Cause.** Opening a snapshot extracted its boot's files to the disk.

**Fix.** If that fails for lack of space, each restore extracts them into its own sandbox.

**Test.** `TestDriverStartsAndRestoresOnAFullDisk`.

**Cost.** Slower wakes of that revision while the disk is full.
