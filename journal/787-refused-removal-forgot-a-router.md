# 787: A refused removal made the cluster forget a former router

**Found by** the `runbook` tester. After `cirrus recover`, `cirrus node remove` of the last router was refused. The router then never moved, and missed acknowledged changes.

**Cause.** The command deleted the router's entry among the former nodes before the check that refused it.

**Fix.** The entry of a registered node is deleted only once the node is removed.

**Test.** `TestRegisteredRouterIsCalledUntilItIsRemoved`.

**Cost.** None.
