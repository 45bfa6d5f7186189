# 704: After `cirrus recover` at a new address, no node moved

**Found by** the `operator` tester. Hosts and routers dialed the old addresses for good, and every deploy failed.

**Cause.** Only a backup filled the table of former nodes, which is what the controller calls.

**Fix.** `RecoverCluster` fills it before it replaces the cluster ID, and `cirrus nodes` lists such nodes as `missing`.

**Test.** `TestRecoverAtNewAddressMovesRunningNodes`. It fails with a build of 2161006.

**Cost.** As after a restore, changes fail until silent routers are removed.
