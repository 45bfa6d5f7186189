# 475: Failovers between starved hosts

## Problem

On two cores, `TestHostsAtFullCPU` puts three hosts and four busy loops on one CPU. Services at their cap got `unavailable` after 10 s.
Their histories showed seconds without any result, and instances on all three hosts for a cap of 1.

Each host process is often silent for 100 ms there. Every silence moved the waiting requests, which started another wake, moved the slots and restarted the proof of saturation.

| Variant, on two cores in a CPU cgroup | Passed runs | Errors in the others |
| --- | --- | --- |
| Before | 0 of 4 | 3, 24 and 43 in the first three |
| Without [`HOLD`](473-holding-a-request.md), which I had suspected | 0 of 4 | 1 to 387 |
| Every silence timeout is 2 s | 3 of 4 | 2 |
| **2 s only if the host and all replicas of the service have ended a silence in the last 10 s** | 10 of 11; also 2 of 2 outside a cgroup | None; see below |

A fixed timeout of 2 s would delay every failover. A timeout that adapts for each session was not built: it would keep requests in a lossy zone beside healthy ones.
The cost of the chosen rule: a host that dies while all replicas stall is left after 2 s. Loss in all zones at once also triggers it, which was not measured.

## Open

In one run, a clone ended without logging out, within 110 ms after its only response. It wrote no output, and no suspension was possible.
The host omits the exit status of an instance that it is stopping, so the signal is unknown.
It did not recur in 18,347 stops of a driver stress test, and about 10,000 logged stops in the fault suite all ended with status 0 or SIGTERM.
