# 720: A backup omitted the nodes that were still missing

**Found by** the tester who followed the other testers' leads. After a second restore they were not listed, and never moved.

**Cause.** Only registered nodes were exported.

**Fix.** Former nodes are exported too.

**Test.** `TestBackupOfRestoredClusterKeepsMissingNodes`. It fails with a build of 2161006.

**Cost.** None.
