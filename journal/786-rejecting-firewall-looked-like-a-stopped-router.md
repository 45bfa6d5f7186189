# 786: A router behind a rejecting firewall counted as stopped

**Found by** the `runbook` tester. After a restore at an address that two routers' firewalls rejected, a deploy was acknowledged, and those routers still served the old revision 45 s later.

**Cause.** Six seconds of `ECONNREFUSED` on the cluster port counted as proof that no process ran. A firewall's `reject` gives the same error.

**Fix.** The router's port for clients must refuse connections too. While one does not, hosts that look stopped also count as running.

**Test.** `TestRouterWithOpenClientPortIsNotStopped`.

**Second fix.** A firewall that rejected both ports still looked like a stopped router, and backups of earlier releases have no client address. Now no refusal from another machine proves that a router has stopped (`TestRemoteRouterThatRefusesConnectionsBlocksChanges`, which declares a loopback address remote).

**Cost.** After a restore or recovery, a stopped router on another machine is treated like one whose machine is off. It blocks changes until it starts or is removed. If a host is missing too, the hosts that have moved wait.

**Third fix.** Refusals from the controller's own machine still count, so that a restore on a single machine needs no removals. A firewall that rejected local connections defeated that. Now a local node is not stopped while `/proc/self/net/tcp` or `tcp6` has a listener for its cluster address, or cannot be read. A trial `bind` was not used, since it could make a starting node fail. `TestLocalRouterWithAListenerIsNotStopped` fails without the fix. Its listeners refuse connections because they are bound to an absent interface.

**Open.** Those tables cover only the controller's network namespace, and only Linux has them. A router in another namespace, whose local ports NAT forwards and a firewall rejects, still looks stopped: `TestRefusedConnectionsAloneDoNotProveThatARouterHasStopped`.
