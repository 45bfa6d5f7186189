# 724: Concurrent removals removed the last host

**Found by** the `upgrades` tester. Both calls succeeded, and no service answered.

**Cause.** The check ran outside the transaction.

**Fix.** The transaction has a condition on another node that is in service.

**Test.** `TestConcurrentRemovalsKeepOneHostAndCannotBeCancelled`.

**Cost.** None.
