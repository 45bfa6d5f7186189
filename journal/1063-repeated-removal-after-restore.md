# 1063: A removal or drain could not be repeated after a restore

**Found by** the `recovery` tester. Both commands answered `not_found`, and both hosts became homes when they started.

**Cause.** No record names a node that joined and was removed after the backup. A drain looked only at registered nodes, and a stopped host had not registered with the restored cluster.

**Fix.** For the lifetime of a certificate after a restore, the removal of an unknown name revokes it, with a warning. Other clusters still answer `not_found`. A drain changes the record of a missing node, and the transaction of its registration inherits the request.

**Test.** `TestRemovalAndDrainCanBeRepeatedAfterARestore`.

**Cost.** In a restored cluster, the removal of a mistyped name succeeds and leaves a small permanent record. The name can still join.
