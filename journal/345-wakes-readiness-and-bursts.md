# 345: Fair wakes, readiness by hosts, and bounded bursts

## Wakes

One project's wakes got four in five of the others' refused. Now the project with the fewest running wakes goes first, and a wake is refused only for the delay of those that would precede it.

| Rejected by reasoning | Why |
| --- | --- |
| Refuse by the project's own queue | Many projects with one wake each would never be refused |
| Fair queueing with start tags | In a lasting overload the queue is often empty, so the heavy project looks new |

**Simulated** at three times capacity: none of 60 wakes of other projects is refused, and each ends within 1 s. The cluster workloads have one project, so this has not run on real machines.

## Readiness

One answer made a zone count as reachable ([331](331-router-readiness.md)), so a router cut off with two hosts of each zone was ready. It now counts hosts in a sample of about 64.
331 rejected a sample because it flaps. This one is fixed by a hash of the router's and the host's names. The cost: beyond 64 hosts, when two equal halves lose each other
and the controllers, about half of the routers become unready.

## A burst on two cores

Logs of every instance start and sizing sample showed two causes in `TestBurstToDormantServiceIsBounded`.

- Demand on the hosts was below the cap while thousands waited in routers, so a host got 401 slots and started a fifth instance for one request. The routers' backlog now counts.
- The backlog alone set the overload flag, 200 ms after the last arrival and at 43% utilization. The flag now needs arrivals that saturate the hosts.

| Real processes, two cores, loaded machine | Runs | `no_capacity` | 13 instances | At most 12 |
| --- | --- | --- | --- | --- |
| Before | 28 | 2 | 6 | 20 |
| After | 40 | 0 | 0 | 40 |

Most runs omitted the test's leak and log checks. It is still no strict bound: a request below the cap must get a slot where it waits, and an instance that is short of CPU gets a sibling.
A holder also sets the flag itself only once its home has failed, since a home that is short of CPU is silent too. That was by reasoning.

## Constants

Equal constants with one meaning were merged, and 77 remain in the host core and the router's policy and dispatch, buffer sizes and protocol timeouts included. The aim of 30 is missed.
