# 727: A node could move to a cluster that was restored as a test

**Found by** a tester, from the code. With a build of 2161006, a host that had refused such a cluster moved to it after a restart during an outage of its own controller.

**Cause.** The refusal was only in memory. A silent feed also counted as lost controllers, although a slow start silences it too.

**Fix.** Refused cluster IDs are stored. Before a node moves, it asks its own controllers for a linearizable read.

**Test.** `TestRefusalOfRestoredClusterOutlivesRestart` and `TestNodeWithSilentFeedStaysWithControllersThatAnswer`.

**Cost.** One file, `refused-clusters-v1`. After a refusal only `--controllers` moves the node, as documented.
