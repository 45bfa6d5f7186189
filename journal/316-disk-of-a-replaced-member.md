# A controller exited on the disk of a replaced member

## Problem

In `TestRandomFaults/seed-9102`, a controller with a corrupt log rejoined under a new member ID. Three seconds later it restarted with its earlier disk while a second
controller was down. It exited with "the store member has stopped".

Only a leader's member list tells `checkDisk` that a member was removed. When the second controller returned, all voters answered before one led, so the disk passed.
etcd stops a member that its peers have removed. They accept none of its messages, so no data was at risk, and the systemd unit would have restarted the process.

## Decision

`Member.Start` repeats if etcd stops before it is ready, as a restart would. `TestDiskOfReplacedMemberRejoinsAfterStartWithoutLeader` failed with the same message before, and passed 4 of 4 runs after.

Rejected: trusting a follower's member list, which can be stale; and treating the stop as a defect of the disk, which would wait without end if all three stopped for another cause.

## Runs with new seeds

| Commit | Seeds | Random faults | Crashes during recovery |
| --- | --- | --- | --- |
| fb093d2 | 9100-9102 | 2 of 3 passed | 3 of 3 |
| cff2d7c, with the fix | 9102-9110 | 9 of 9 | 9 of 9 |

A seed does not repeat the timing, so the direct test is the evidence for the fix.
