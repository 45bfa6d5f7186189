# 1705: Two streams reset without a fault

**The cause is unknown**, and so is whether the current code has it.

## What happened

In one run of `TestRollingUpgrade` on a loaded machine, two event streams of one cloned service got a TCP reset 0.2 ms apart, 1.33 s into the load.
They used one router and two instances of one host, with consecutive numbers. All nodes still ran `298e2f1f`.
The test printed only the last 4,000 bytes of each log. That covered the router's whole log, but not that moment of the host's.

## Hypotheses

| Hypothesis | Evidence |
| --- | --- |
| The session between router and host ended | Excluded. The router logs the end of a session that has requests, unless the host has a new incarnation or the session never connected. Its log has no such line |
| Both streams were complete, and crash detection doubted their ends | Excluded. The seed gives them 45 and 33 messages, and they got 10 and 6 |
| The client aborted them | Excluded. The schedule has no abort for either |
| A deploy | Excluded for this service: the schedule has none before the reset. Three deploys of other services began within the preceding second |
| The host, its supervisor or its whole pager failed | Unlikely. No other stream of any service was cut |
| The pager failed a read, and killed all instances of that snapshot | Possible only if two further streams of the service, which the schedule has open then, ran on other hosts |
| The guard killed both after a failed emulation | Open. Clones share their timers' deadlines, which could explain the coincidence |
| Another process of the machine signalled reused PIDs | Open. `pid_max` was 32,768, and the machine later created 855 tasks a second, so IDs repeated within 40 s |
| The kernel's OOM killer | Open. Its log no longer reached back to that time |

## Attempts to reproduce it

52 new clusters of `298e2f1f` ran the first 3 s of the same load, four at a time, on a loaded machine. None had a broken response or a 5xx status.
The current code cut no stream without a fault in the runs of [1703](1703-default-mode-in-the-fault-suite.md).

## Change

A failed test now also prints the first 40 earlier warnings, errors, unrequested exits of instances and sessions that ended with requests, from each log.
An instance's exit line has its status, so a further occurrence will show whether the instances died, and of which signal.
