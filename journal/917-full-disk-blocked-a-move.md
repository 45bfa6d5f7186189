# 917: A router with a full disk never moved to a restored cluster

**Found by** the `maintenance` tester. The router stayed `missing`, every change of a service failed, and its log gave no cause.

**Cause.** A node restarts when it moves, so it must first store the new controllers' addresses. The atomic replacement of that file needs a free block.

**Fix.** On a full disk the node deletes the file's spare copy and overwrites the file in place. That also covers the addresses that the feed announces. If it fails too, as it can on a copy-on-write file system, the node logs the error and does not move.

Moving only in memory was rejected: after a later restart, the node would know only the old controllers, and the new ones would no longer call it.

**Test.** `TestRouterWithAFullDiskMovesToARestoredCluster`.

**Cost.** A power loss during that one write can corrupt the file. The node then needs `--controllers`.
