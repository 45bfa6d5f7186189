# 972: A host without free inodes did not start

**Found by** the `maintenance` tester. Another writer took every free inode, and the host's second start failed with `mkdir driver/layers: no space left on device`.

**Cause.** Each stop deleted that directory. The first start recreated it with the inode of the disk reserve ([642](642-host-did-not-start-on-a-full-disk.md)), which it then could not allocate again.

**Fix.** A stop only empties the directory.

**Test.** `TestDriverRestartsWithoutFreeInodes`. A host on ext4 also served after each of six such restarts.

**Cost.** None.
