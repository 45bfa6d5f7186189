# 971: One project took all inodes of a host's disk

**Found by** the `maintenance` tester. Apps of small files left 14 of 65,536 inodes, with 68% of the blocks free, and another project could not deploy.

**Cause.** A project's share counted only bytes.

**Fix.** The share applies to inodes too: those of artifacts, of snapshots and of the bytecode that is extracted from them. A filesystem that reports no inodes has no such limit.

**Test.** `TestProjectIsLimitedToItsShareOfTheInodes`.

**Cost.** The host walks a snapshot's extracted bytecode once to count it. A deploy reserves an inode for each entry, also for a file that becomes a hard link.
