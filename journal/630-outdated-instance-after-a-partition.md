# 630: After a partition, the home resumed an outdated instance

**Found by** the `suspension` tester. A client read a cached value that was older than its own write through a standby.

**Cause.** A notice that a partition lost was never repeated, and the home probed other hosts only for instances with kept connections.

**Fix.** The home probes for every suspended instance. A host that cannot reach the home goes on sending notices after its instance has ended, until the home has been reachable for several rounds.
That also covers a host that the controllers fenced meanwhile, which the home's probes excuse.

A wake can still precede the notice if the partition is shorter than the probes' 5 s and separates only the two hosts, or if the other host dies during it.

**Test.** `TestPartition`, `TestInstanceNotifiesTheHome`. The former had a case that required the old behavior.

**Cost.** One probe a second between more pairs of hosts. A partition of 5 s now stops instances without connections too.
