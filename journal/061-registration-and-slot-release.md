# When a name, and its slots, pass to someone else

## Restart on the same disk

The data directory is locked, so a new process on it proves that the old one has exited. The first version took "has never been granted an
incarnation" to mean "newer". That was wrong: the first request of a process that crashed can arrive after its successor has registered,
and take the name from a running host. It showed in 6 of 6,000 random schedules, mostly as a host that never recovered, and in the cluster simulator as a
safety violation.

| Option | Result |
| --- | --- |
| A start counter in the data directory | An old disk repeats counters, and is then locked out or trusted wrongly. |
| Wall-clock start times | Adds an assumption that nothing else needs. |
| The controller first answers with the registered incarnation, and the process repeats it | Chosen. It proves that the sender was running after that registration. It costs one round trip per restart. |

A service with cap 1 answers 0.83 s after SIGKILL of its home, of which 0.5 s is the supervisor's restart delay.

## Releasing a fenced host's slots early

Waiting until the instances are provably dead takes 38.4 s (measured). With the routers' reports it takes 8.0 to 9.0 s (six runs, shared machine).
With one of the three controllers paused at the same moment it took 8.2, 9.2 and 10.9 s (each controller once): a new leader starts its timers from zero.

The starting design had each router stop using the host and then report once. Polling is simpler and frees more: a fenced host admits
nothing, so any later count is an upper bound, and the charge shrinks as streams end. Three kinds of request are missing from a router's live count:

1. Requests that it gave up on after sending their bytes. A paused host's instance may still run them. The router keeps counting them for 46 s.
2. Requests of its previous process. Its report counts only if it is the first process of its name, or the host kept running for a session
   timeout after the router started, or 46 s have passed.
3. Requests of a previous process that still runs, elsewhere. I missed this one; 16 of 2,000 random schedules hit it. Refusing such a registration would
   turn a changed host name into an outage of the router, so it registers and never reports.

## Controllers that are cut off from the hosts

If the controllers reach the routers but not the hosts, the plain rule fences every host, although the witnesses could have kept them all in service. So
while most hosts are overdue, a host becomes suspect only if the witnesses do not hear it either. Dead hosts are still fenced within 10 s (simulated).
The first version left that mode as soon as half the hosts were back, and suspected the stragglers. It now lasts 10 s longer, and covers the first 5 s of every leader.

## False suspicion

Suspicion is cheap to undo, so its timeout can be short. Only about 8.3 s of silence has an effect. Three hosts pinned to one core with 64 busy loops for 90 s, on a
machine whose load average reached 130: no suspicion, no cut stream, 650 of 650 requests answered.
