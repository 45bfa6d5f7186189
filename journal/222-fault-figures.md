# The first release's figures under faults

These were published with `eb3fcdb`. Failover in the router ([330](330-router-policy.md)), the division of the cap ([320](320-rounds-and-shares.md))
and the restart of controllers ([230](230-quorum-of-old-disks.md)) have changed since.

## Measurements

One 32-core machine, shared with other work at load averages of 60 to 350. Ranges cover two or three runs; other figures are from one.

| Fault, under load | Target | Measured |
| --- | --- | --- |
| All controllers down for 5 minutes; a router restarts meanwhile | No failed request or cut stream | None, except through that router, which served again after 0.8 s. 689 wakes in the last 75 s |
| A home goes silent; cap 4 or more | 500 ms | First answer after 0.22 to 0.33 s. Other hosts' streams continue |
| The same; cap below 4 | 10 s | 8.1 to 8.7 s |
| The same, with one router paused | 45 s | 36.8 to 38.6 s |
| The same; the service was at its cap | As above | **Missed.** Up to 8.5 s with cap 8, or 38 s with a router paused. 37 s if every slot was in use |
| A router is killed | Leases released in 1 s | 18 to 90 ms with 100 leases. With 5,000: 0.2 to 2.5 s, **above 1 s in 3 of 17 samples** |
| A router loses power / is paused | 8 s / 25 s | 6.0 to 6.5 s / 20.0 to 21.0 s |
| 1,000,000 leases lost in 200 router crashes | None leaked | None. Three hosts had 1,239 descriptors and 202 MiB after 100,000, and 1,242 and 217 MiB at the end |
| A host reaches only routers for 2 minutes | Streams continue and count | 64 of 64 continued; all 1,210 requests above the cap were refused; idle instances exited; 102 deploys |
| Hosts at 100% CPU for 5 minutes: 12 busy loops on their 3 CPUs | No fence or cut | None |
| Power loss on all machines right after an acknowledgement | The deploy serves | 20 of 20, after 2.2 to 27 s |
| A [rolling upgrade](../docs/operating/cluster.md#upgrade-without-cutting-streams) of 11 nodes from the previous build, in two orders | No cut stream, 5xx or failed deploy | None in 52,107 operations and 224 deploys. 11 requests met a keep-alive connection that a stopping router had closed |

At commit `3d9bc51`, 108,446 operations and 285 deploys showed no violation. They cover three random fault schedules (seeds 1799399622 and 1799399623) and four
scenarios outside the suite: HTTP/2 and TLS clients under faults, failover of a hot service, quiet sessions, and a Node app whose hosts lose their disks. The same scenarios pass at `7c675c7` with seeds 1799400430 and 1799400431.

On six 4-core virtual machines and a seventh for clients, 72,754 requests and 783 deploys showed no violation. That run had two silent power losses,
a one-way partition, a pause, a power loss of all controllers with half of the hosts, and three power losses of every server, each about 0.2 s after
an acknowledgement. Those three times, the cluster served 1.0 to 1.3 s after its restart.

On [721 machines](181-cluster-figures.md) at 60,000 requests/s, 5% of the hosts, a router and the leading controller lost power, and then a zone was cut off.
The 7.2 million recorded operations show no replay, wrong byte, stale revision or stream cut without a fault on its path. No service reached its cap.
The checker did not pass that run:

| Finding | Cause |
| --- | --- |
| 70,934 requests without a result | Load generators in the cut-off zone ran out of ports. No router received these requests |
| 556 sightings of idle instances | 554 match requests of later loads. Two cannot be checked, because histories are missing |
| 94,703 refusals that no fault explains, all by the busiest service, between the power loss and the partition | A defect in spreading. No run of that size has tested its fix |

## Membership

`cirrus dev` on one 32-core machine that was shared with other load. Command: `go test -count=1 -v ./test/membership`.

| Fault, for a service with cap 1 | Answers again after |
| --- | --- |
| Its home is killed and restarts after 0.5 s | 0.8 to 1.1 s |
| Its home is killed or paused | 8.3 to 8.9 s |
| Its home and a router are paused | 36.6 to 38.4 s |
| Every process is killed and restarted | 1.0 s with 5 hosts, 2.9 s with 40 (`-hosts 40`) |

With all controllers paused for 5 minutes (`-outage 5m`) and a router restarted meanwhile, none of 9,540 requests failed and no host was fenced.

## The simulator

Seeds 1 to 1,000,000 gave no violation at commit `7c76cfa`, which precedes shedding by CPU: 155 million requests, 7.0 million faults, 692,000 fences and 567 simulated days, in 99 CPU-minutes on an AMD EPYC. Seeds 1,000,001 to 1,400,000 gave none at commit `4a040a9`. A clean search is no proof: one bug that is now fixed appeared once in over a million schedules.

| Home loses power (simulated, one seed) | First successful request |
| --- | --- |
| Cap 4 | 0.15 s |
| Cap 1 | 8.8 s |
| Cap 1, and a router is down too | 38.0 s |
