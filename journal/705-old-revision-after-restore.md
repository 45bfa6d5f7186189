# 705: After a restore, a restarted router served the old revision

**Found by** the `operator` tester. A host that the new controller could not call kept its lease. A stopped router that started later sent it requests for 6 s, after a deploy had been acknowledged.

**Cause.** Lease renewals had no cluster ID, so routers that had moved renewed the lease of a host that their cluster would never fence.

**Fix.** A process binds to one cluster ID, and witnesses and controllers refuse another. While a router is stopped and a host is missing, changes also wait for one admission lease after the last router has moved. A stopped router that answers again counts as running.

**Test.** `TestRestoreFindsRoutersThatAllJoinedAfterTheBackup` ends by checking that a moved witness refuses the former cluster. The tester's script covers the whole sequence.

**Cost.** Up to 6 s more before the first change. A host of 2161006 sends no cluster ID, and is treated as before.
