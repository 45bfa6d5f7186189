# 782: Three old disks undid a deploy unnoticed

**Found by** the `runbook` tester. Three controllers that started from old disks before the hosts and routers served the earlier revision without an error. Where a router's table revealed the rollback, the controllers then refused their current disks.

**Cause.** Only a single controller compared the recorders' evidence after such a start. With several, the barrier overwrote it with the old store's indexes and start counts, which then counted against the current disks.

**Fix.** Each member stores the position from which it resumed before it confirms an index. A barrier compares a recorder's evidence with all stored positions, and commits that, before it writes to the recorder. It writes nothing after a rollback is proven. The positions now also outlive a restart.

Positions in each process's memory do not work: one controller's write makes another's later comparison report a rollback that never happened. Start counts cannot mark such a write, since an old disk repeats them and earlier recorders drop them. For the same reason the check is off while a controller has an earlier release.

**Test.** `TestControllersThatStartBeforeTheRecordersCheckTheirDisksLater`, which also starts from intact disks.

**Cost.** One linearizable read in each round of the barrier.
