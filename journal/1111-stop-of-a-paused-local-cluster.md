# 1111: Stopping a paused local cluster lost a suspended instance

**Found by** a tester, once. With all nodes paused for 40 s, `cirrus dev` took 64 s to stop, and a suspended instance never got SIGTERM. After a pause of 10 s it did.

**Cause.** Hosts stop first, and a node got SIGCONT only with its own SIGINT. The host was past its survival deadline, and needed a new lease from the paused controller to [resume the instance](1001-long-pause-lost-suspended-instances.md).

**Fix.** Every node gets SIGCONT when the stop begins. After the same pause, the app flushed and the stop took 0.5 s.

**Test.** `TestStoppingTheLocalClusterContinuesPausedNodesBeforeTheHostsExit` checks the order, without the long pause.

**Cost.** None was measured.
