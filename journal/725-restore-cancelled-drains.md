# 725: A restore cancelled drains

**Found by** the `operator` and `upgrades` testers. A drained host was the home of half of the shards afterwards.

**Cause.** A backup had only a node's address.

**Fix.** It also has the requests to drain and to remove, which the first registration takes over.

**Test.** `TestRemovalAndDrainOutliveNameReuseAndRestore`.

**Cost.** Two optional fields.
