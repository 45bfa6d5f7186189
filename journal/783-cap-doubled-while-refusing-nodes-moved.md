# 783: The cap doubled while refusing nodes were moved

**Found by** the `runbook` tester. After one host and one router had been restarted with `--controllers`, 8 streams were open with a cap of 4.

**Cause.** A former host waited only for nodes that did not answer. Those that refused the restored cluster held slots too.

**Fix.** It also waits while a router and a host both remain and either refuses. There is no timeout, because their controllers may still run.

**Test.** `TestControllersFlagMovesNodesFromRunningCluster`, which had required the first host to become ready at once.

**Cost.** No host of the former cluster registers until all its routers, or all its hosts, have moved.
