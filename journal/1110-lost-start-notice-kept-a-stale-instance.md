# 1110: A lost start notice left a stale instance suspended

**Found by** a tester, as a lead: under network faults, a suspended instance resumed six times after another host had served its service. Those runs were not traced.

**Reproduction.** With the router cut off from the home, the home and the standby were partitioned for 3.5 s, while the standby sent a notice for another service. Right after the partition, the standby served two requests with an idle timeout of 100 ms. The home's instance was still suspended 15 s later, and then resumed, in 2 of 2 runs.

**Cause.** A host repeated its notices after an instance's end only if a TCP probe of the home had failed. The probe's new connection succeeded, while the notice went to one that the partition had broken. Nor did any notice follow the last second of an instance, in which the home may suspend its own.

**Fix.** A host sends a final notice when its last instance or build of the service ends, and repeats it until the home acknowledges it. A home of the last release acknowledges nothing, so the retries also end after seven to a reachable home. The home's instance was then stopped in 2 of 2 runs.

**Test.** `TestHomeResumesNoInstanceAfterAnotherHostHasServed`.

**Cost.** One acknowledgement for each notice. During a rolling upgrade, an old home keeps no suspended instance for 7 s after an instance on a new host has ended.

**Open.** A wake on the home can precede a delayed notice: `TestWakeDoesNotOvertakeADelayedStartNotice`, marked as a known bug. A fix would make every resume ask each other replica, or every failover wait for the unreachable home. Neither was built.
