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

**Fix.** Before a resume, the home queries each host that could admit since the instance's previous wake, also one that has been fenced since. Without all answers within 1 s it stops the instance. That instance usually has the latest data, so its successor waits for the whole shutdown: with the usual 2 s, a replica's failure would lose a slow flush. Both runs then returned the right count.

**Tests.** `TestWakeDoesNotOvertakeADelayedStartNotice`, `TestStartQueryAllowsAResume`, `TestStartAfterAnUnansweredQueryWaitsForTheWholeShutdown`, `TestResumeNeedsTheAnswerOfEachReplica`.

**Cost.** One round trip for each resume: on an overloaded machine, the median of 40 resumes rose from 31 to 36 ms (one run each). After a replica fails, the next wake of each suspended service takes 1 s, a shutdown and a new instance, and so does each wake until the replica is fenced. A failover waits for nothing.

**Open.** Hosts of another release are not queried, since the last one cannot answer: `TestWakeDoesNotMissAStartOnAHostOfAnotherRelease`, marked as a known bug.

## A host's exit lost its notices

**Cause.** Unacknowledged notices exist only in memory. After a restart, a replica answered that it had not run the service. One that had shut down or been removed was not queried.

**Fix.** The home records the process ID of each host that it must query, and each answer carries one. A process that has ended prevents the resume, unless it has sent an exit report. Each shutdown sends that report, with the services whose notices are unacknowledged, and that process is not queried again. The first version sent none after SIGINT, which the `resumes` tester showed to stop instances needlessly. A file would not have covered a host that never returns.

**Tests.** `TestWakeDoesNotMissAStartOnAHostThatHasCrashed`, `TestExitReportDecidesAResume`, `TestOnlyAGracefulRestartOfAReplicaAllowsAResume`.

**Cost.** A replica's crash costs each of its suspended services one new instance, also if it restarts before the next wake. A shutdown waits 50 ms for the acknowledgements, or up to 1 s if a host does not answer.

## Two gaps in the query

**Found by** the `resumes` tester. Each lost an acknowledged increment.

**A fenced replica** was not queried for an instance that started after the fencing, although its own instance still ran and later stored its data. The home now queries a host until it is dead. So after a replica fails, wakes take 1 s and a new instance for about 38 s, instead of until the fencing.

**A replica that had left the shard** knew no home, and discarded its notice after seven retries that sent nothing. It now keeps the previous home while that is active or suspect.

**Test.** Two further cases of `TestWakeDoesNotOvertakeADelayedStartNotice`.

## Open: a replica's crash overloads healthy homes

**Found by** the `resumes` tester, on three hosts with one CPU each and 54 suspended services. After one host's crash, each resume became a boot. The home's wake queue overflowed: about five wakes got 503, and eight booted on another replica before the home's instance had stored its data (2 of 2 runs). The query causes this, and the process IDs extend it to a replica that restarts at once.

No fix was tried. Never shedding these wakes would remove the overload protection of apps that boot. Keeping the instances needs proof from the routers that no request failed over. `TestFailoverAfterAReplicaCrashWaitsForTheSuspendedInstance`, marked as a known bug, covers the early start but not the overload.
