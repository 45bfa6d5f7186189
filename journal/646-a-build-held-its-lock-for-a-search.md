# 646: An instance without requests held its lock for 15 s on a starved host

**Found by** repeating the fault tests under CPU load, for the waits that [317](317-violations-under-cpu-starvation.md) and [410](410-stalls-are-no-overload.md) had left uninvestigated.
At a load average above 200, the checker reported waits of 17 and 19 s in two runs. Each holder was an instance that never had a request.

**Cause.** Since [620](620-a-deploy-killed-connected-instances.md), a build's first boot keeps its connections until its SIGTERM, which undid a part of [472](472-locks-of-a-build.md).
Temporary timers showed that most of that time went to the search for random number generators, which yields to wakes. Its result is not used for an app that already has to boot.
The shutdown then ran at a sixteenth of the CPU weight.

**Fix.** Such an app is searched only for fixed-rate timers, and an app with an outbound connection keeps its weight after SIGTERM.

| `TestRandomFaults/seed-3` on two shared cores, one run each | Longest search | Longest time from a first boot's start to its SIGTERM |
| --- | --- | --- |
| Before | 4.2 s | 6.4 s |
| Without the search | 0.14 s | 2.1 s |

A frozen machine, or one cut off from the database, can send nothing, so only the server's timeout ends its session, as for a container.
A host that has lost the controllers still waits up to 15 s for another host's lock: a shorter limit would resume every suspended instance during a zone's failover ([440](440-locks-in-a-partition.md)).

**Test.** `TestAppThatBootsIsNotSearchedForGenerators`, `TestConnectedAppKeepsItsCPUWeightDuringItsShutdown`.

**Cost.** The exit of a connected app competes with warm requests at an equal weight.
