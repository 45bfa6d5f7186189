# 708: A removed controller made itself a voter again

**Found by** the `operator` tester. It rejoined within a second of its start, and accepted the revoked admin token.

**Cause.** A removal left no record, so the disk merely looked outdated.

**Fix.** The removal revokes the certificate before it removes the member. `AddLearner` refuses it, and a starting controller learns that before it discards its store.

**Test.** `TestRemovedControllerDoesNotRejoin`. It fails with a build of 2161006.

**Cost.** None. The machine still has the authority's key, so this prevents only accidents.
