# 713: No host could reuse a removed host's name

**Found by** the `operator` tester. The new host was told to join with an empty directory, which it had just done.

**Cause.** Controllers refused by name until a registration, and a host registers only after it has the data key.

**Fix.** They refuse by name and join time (entry 707).

**Test.** `TestRemovalAndDrainOutliveNameReuseAndRestore`. It fails with a build of 2161006.

**Cost.** None.
