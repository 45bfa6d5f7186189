# 723: An interrupted `cirrus recover` lost acknowledged deploys

**Found by** the `upgrades` tester. After Ctrl-C, the controller led alone under the old cluster ID. The intact majority discarded its stores and joined it.

**Cause.** The command removes the other members before it replaces the cluster ID, and nothing marked the state in between.

**Fix.** A durable marker covers the whole command. A disk with the marker rejoins a leader, or waits for another recovery. The list of peers and the progress are reset last, so that it still finds the others.

**Test.** `TestInterruptedRecoveryDoesNotLeadTheFormerCluster`. It fails with a build of 2161006.

**Cost.** None.
