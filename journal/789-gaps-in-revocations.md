# 789: Three gaps in revocations

**Found by** the `runbook` tester, from reading the code. Each test reproduces one.

| Gap | Fix | Test |
| --- | --- | --- |
| An upgraded router asked only for the removals after its stored table, which had none | A first update has all removals | `TestUpgradedRouterReceivesEarlierRemovals` |
| `cirrus node remove` of a reused name that had joined but never started counted as a repetition, and revoked nothing | A repetition also revokes the certificates issued since | `TestRemovalRevokesASuccessorThatNeverStarted` |
| `cirrus restore` under a removed name, on a clock behind that removal, created a revoked controller | Its join time follows the removal | `TestRestoredControllerJoinsAfterTheRemovalOfItsName` |

**Cost.** Each connection of a feed transfers all removals.
