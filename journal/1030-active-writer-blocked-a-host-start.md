# 1030: A host did not start on a full disk beside an active writer

**Found by** the `restarts` tester. A process appended 64 KiB to the full disk every 10 ms. Within three restarts, every start failed with `no space left on device`. The last release has the bug too, and it was first listed as a known issue.

**Cause.** A start freed blocks and allocated them again, and the writer took them in between. That applied to the sandbox root, the disk reserve of [642](642-host-did-not-start-on-a-full-disk.md), the supervisor's identity file and the artifacts' temporary directory.

**Fix.** A start compares the existing root with the expected one. It keeps equal entries, overwrites changed files in place and deletes stale entries. The default resource view and the Python preload, which were written afterwards, are part of that comparison. The identity file is overwritten in place, and the temporary directory is only emptied. The reserve is deleted only after a start has run out of space.

**Test.** `TestDriverRestartsWithoutReallocatingBlocks`, `TestRebuildFreesNoBlockThatAnotherWriterCouldTake`, `TestOpenKeepsTheTemporaryDirectory`. `TestRebuildEqualsFirstBuild` checks that nothing of an earlier root remains.

**Cost.** A start reads the existing root; the time was not measured. A root that grows, as after an upgrade or with new files in `/etc`, still needs free blocks, and so does an overwrite on a copy-on-write filesystem. Those come from the reserve, which an active writer can take first. That case remains a known issue.
