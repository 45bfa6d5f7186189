# 726: Cancelling a removal reported a host in service that then exited

**Found by** the `upgrades` tester. `cirrus node drain --cancel` printed "is in service".

**Cause.** A running node begins an irreversible shutdown when it learns of its removal.

**Fix.** The command fails if the node is running or has begun that shutdown. The removal of a silent host can still be cancelled.

**Test.** `TestConcurrentRemovalsKeepOneHostAndCannotBeCancelled`.

**Cost.** None.
