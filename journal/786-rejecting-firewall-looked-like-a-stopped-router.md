# 786: A router behind a rejecting firewall counted as stopped

**Found by** the `runbook` tester. After a restore at an address that two routers' firewalls rejected, a deploy was acknowledged, and those routers still served the old revision 45 s later.

**Cause.** Six seconds of `ECONNREFUSED` on the cluster port counted as proof that no process ran. A firewall's `reject` gives the same error.

**Fix.** The router's port for clients must refuse connections too. While one does not, hosts that look stopped also count as running.

**Test.** `TestRouterWithOpenClientPortIsNotStopped`.

**Cost.** A firewall that rejects both ports still looks like a stopped router. Backups of earlier releases have no client address, so their routers get the earlier test.
