# 745: A repeated change of traffic returned another result

**Found by** the `deploys` tester. A repeated `SetTraffic` returned the current split, and succeeded for a deleted or re-created service.

**Cause.** The operation was recorded without a revision, which exempted it from the check for a deletion, and the response was read from the current record. `SetPreview` read the current record too, and would fail once its revision was pruned.

**Fix.** The operation records the split's primary revision, and the response is built from the request. `SetPreview` returns the revision and its URL also after pruning; its other fields describe the current state.

**Test.** `TestRepeatedChangeReturnsFirstResult`.

**Cost.** None. Keys of splits that an earlier release recorded are not checked for a deletion.
