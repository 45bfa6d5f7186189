# 1137: One host's full disk blocks the removal of another

**Found by** the `manual` tester. Of six hosts, one had a full disk. The removal of another had not ended after 11 minutes. It is a cost of [1062](1062-removal-dropped-uncopied-replicas.md).

**Cause.** The placement never replaces a joining replica that makes no progress, and a removal waits for three copies.

**Fixed in [1200](1200-stalled-copy-gets-a-successor.md).** At first no fix was built, for lack of time. Hosts would have to report a failing copy, since a timeout cannot tell it from a slow one. Waiting for fewer copies would weaken the removal's promise.

**Test.** `TestReplicaThatNeverCatchesUpIsReplaced`.
