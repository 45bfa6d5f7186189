# 750: A new project read a deleted project's wakes

**Found by** the `deploys` tester. `GetUsage` of a project with a reused name returned the previous owner's wake samples.

**Cause.** The ledger subtracted a deleted record's counters from the project's total, but kept its samples.

**Fix.** The deletion of a record clears the project's samples, and that of its last record deletes the total.

**Test.** `TestDeletedProjectLeavesNoUsage`.

**Cost.** None.
