# 626: A sparse file lost its holes in a clone

**Found by** the `snapshots` tester. A write of one byte to an empty file of 200 MiB exceeded the memory limit.

**Cause.** The layer's archive copied the file's whole length.

**Fix.** The archive stores only the extents that `SEEK_DATA` reports. Skipping zeros at the extraction would have decompressed them at every wake.

**Test.** `TestAppDirectoryBehavesTheSameAfterEachRestore`.

**Cost.** None.
