# 1110: A lost start notice left a stale instance suspended

**Found by** a tester, as a lead: under network faults, a suspended instance resumed six times after another host had served its service. Those runs were not traced.

**Reproduction.** With the router cut off from the home, the home and the standby were partitioned for 3.5 s, while the standby sent a notice for another service. Right after the partition, the standby served two requests with an idle timeout of 100 ms. The home's instance was still suspended 15 s later, and then resumed, in 2 of 2 runs.

**Cause.** A host repeated its notices after an instance's end only if a TCP probe of the home had failed. The probe's new connection succeeded, while the notice went to one that the partition had broken. Nor did any notice follow the last second of an instance, in which the home may suspend its own.

**Fix.** A host sends a final notice when its last instance or build of the service ends, and repeats it until the home acknowledges it. A home of the last release acknowledges nothing, so the retries also end after seven to a reachable home. The home's instance was then stopped in 2 of 2 runs.

**Test.** `TestHomeResumesNoInstanceAfterAnotherHostHasServed`.

**Cost.** One acknowledgement for each notice. During a rolling upgrade, an old home keeps no suspended instance for 7 s after an instance on a new host has ended.

## A wake overtook a delayed notice

**Reproduction.** One router and the replicas were cut off from the home, and a replica stored an increment. A request through another router then resumed the home's instance, which overwrote it: after 0.3 s, and also after 20 s if the replicas had lost the controller too (one run each).

**Argument.** A failover cannot wait for the home, and one router does not know what another has sent. So only the resume can wait. A query that follows the wake's request also follows every response that precedes that request. The host that gave such a response either has the home's acknowledgement of its final notice, or knows that it lacks it.

**Fix.** Before a resume, the home queries each host that could admit since the instance's previous wake, also one that has been fenced since.

**Tests.** `TestWakeDoesNotOvertakeADelayedStartNotice`, `TestStartQueryAllowsAResume`.

**Cost.** One round trip for each resume: on an overloaded machine, the median of 40 resumes rose from 31 to 36 ms (one run each). [Entry 1460](1460-replica-crash-overloaded-healthy-homes.md) bounds the wait for a host that does not answer. A failover waits for nothing.

**Failed attempt.** At first an unanswered query stopped the instance, and both runs returned the right count. But the `resumes` tester showed that one replica's crash or SIGINT then turned each resume into a boot. After a crash, with 54 services on three hosts of one CPU, about five wakes got 503, and eight booted on another replica and lost an update (2 of 2 runs). An extension with process IDs and exit reports, which also covered restarted and fenced replicas, widened that fault. Both were removed, since a crash is more common than such a partition.

**Open.** The two runs above, in which the partition lasts through the wake. A host's exit also loses its unacknowledged notices: `TestWakeDoesNotMissAStartOnAHostThatHasExited`, marked as a known bug. A fix needs proof from the routers that no request failed over.

## A replica that had left the shard forgot its start

**Found by** the `resumes` tester, as a lost increment. The replica knew no home, and discarded its notice after seven retries that sent nothing. It now keeps the previous home while that is active or suspect. **Test:** a case of `TestWakeDoesNotOvertakeADelayedStartNotice`.
