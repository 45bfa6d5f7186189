# 715: `--controllers` moved a node only by chance

**Found by** the `operator` tester. Most nodes returned to the old controllers, and some hosts registered with one cluster and followed the other.

**Cause.** The flag was added to the stored list, and the feed and the agent each chose from the union.

**Fix.** Both share one list and one cluster ID. If the node has stored none of the flag's addresses, it tries only those for 4 s. Replacing the list would strand a node whose unit file names controllers that were replaced long ago.

**Test.** `TestControllersFlagMovesNodesFromRunningCluster`. It fails with a build of 2161006.

**Cost.** A node with such an outdated flag starts 4 s later.
