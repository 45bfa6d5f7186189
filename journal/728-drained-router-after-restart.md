# 728: A drained router served again after a restart

**Found by** the `upgrades` tester. Until a controller answered, the router was ready and accepted connections.

**Cause.** It learned of a drain only from a lease renewal.

**Fix.** Until its first renewal, it takes the drain from its own record in its stored table.

**Test.** `TestDrainedRouterStaysDrainedWithoutControllers`.

**Cost.** A router whose drain was cancelled while it was down stays drained until a controller answers.
