# 410: Refusals behind foreign work

## Problem

CI's `TestHostsAtFullCPU` got 111 `no_capacity` for two cheap services. In a shell, five times its busy loops did not reproduce that, because scheduler autogroups give all loops of a session one weight.
Inside a v1 `cpu` cgroup autogroups do not apply, and the test failed like CI's. Whether CI runs without autogroups is inferred, not checked.

## Causes

1. All instances of a host share one cgroup, which weighed as much as **one** busy loop. By calculation, three hosts' instances got 0.6 of three CPUs.
2. Waiting for a CPU counted as a service's own load. In the simulator, stalls of 0.9 s caused 112 refusals.

| Failed runs on 6-core VMs, in a cgroup | 4 loops per CPU, as in the test | 8 | 16 |
| --- | --- | --- | --- |
| Before | 4 of 5 | 5 of 5 | |
| The flag needs 100 ms of own CPU time per host | 3 of 5 | 5 of 5 | |
| Also one thread's weight per CPU | | 0 of 5 | |
| Everything below, with the first version of [411](411-refusals-wait-for-delivery.md) | | 1 of 10 | 1 of 5 |
| Its second version, with the failover delay that it dropped | | 1 of 20 | 1 of 10 |
| Final | 0 of 10 | 1 of 20 | |

I guessed that the flag was the root cause. It was the smaller one. The failures of the last three rows were all on one slow VM. In the last two rows, those at 8 loops were no refusals:
an idle instance's lock blocked another for 12 s, which was not investigated.

With autogroups the weight is unchanged, since a higher one starves the host ([022](022-sandboxes-under-load.md)); ten runs at 8 loops passed.
The flag's evidence is CPU time, because foreign work can stall a service for any wall-clock time, and a real overload must be refused within a second.

## Further defects, found on two CPUs

| Symptom | Cause | Change |
| --- | --- | --- |
| Wakes refused with one queued | Only the head's wait counted | The queue must also hold 500 ms of CPU work |
| `unavailable` after 0.6 s | Probably a dial that timed out because its own process was starved | The socket must still be in `SYN_SENT` |
| The same, by reading | A holder counted its own stall as its home's silence | A late timer extends the deadline |
| `unavailable` after 10 s at the cap | Failovers restart the proof | The code is 429 if a later request got one |
| A wake refused after 9 ms | One host refused it, and the others were probably silent | It is retried for 2.5 s |
| 1,706 errors in a cgroup | On one CPU, instances still weighed one thread | At least four. With the rows above but the last, one error |

A median of wake durations in place of their CPU time adapted too slowly to boots (**simulated**). Giving the host process a cgroup of its own did not help in two runs.

## Not solved

With two CPUs, three hosts and their instances share one with the loops, and appear to need all of it. Of four late runs on the development machine two passed, and of ten on slower VMs one.
With four CPUs nine of ten passed. The tenth set the flag after its queue had stood for over 4 s.
