# 716: `cirrus recover` panicked on a learner's disk

**Found by** the `operator` tester. The panic was "removed all voters".

**Cause.** `ForceNewCluster` removes the other members without promoting the local one.

**Fix.** `CommitLog` appends the promotion. It refuses the disk of a removed member, for which no voter would remain either.

**Test.** `TestRecoverContinuesFromLearner`. It fails with a build of 2161006.

**Cost.** None.
