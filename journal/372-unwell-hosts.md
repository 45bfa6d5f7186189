# 372: Wakes on an unwell host

## Slow reads

| Signal | Result |
| --- | --- |
| The age of the restore | Not built: a boot, a download and a busy CPU are slow too |
| The pager's read times | Not built: a boot and a blocked `stat` bypass the pager |
| **A direct read of 512 KiB, once a restore is 120 ms old** | Chosen: a healthy wake pays one timer |

Only the home diverts, and only requests under 1 s old. A burst that slows all disks therefore at most doubles the restores, and a
request that no replica takes comes back and waits.

The first version aborted an overlapped restore, to prove that the request in its socket was undelivered. Its tests passed. With a
real throttle it failed: the retry came only after the whole load, apparently because a killed process waits for its FUSE reads.
A clone is now leased only once its working set is loaded.

Express, three hosts on one machine, the home on a loop device limited to 1 MB/s:

| Version | Wake that discovers it, two times | Later wakes |
| --- | --- | --- |
| Abort the overlapped restore | 7.4 s, 6.9 s | 11-75 ms |
| Lease after the load | 331 ms, 300 ms | 14-44 ms |

With that file system frozen, a deploy took 13 s, which is mostly the disk probe's timeout, and wakes took 20-52 ms.

## Homes before snapshots

Marking the host as joining in each shard would race with the planner, which moves homes as soon as the host registers. Registering
only after the prefetch would stop a cluster whose hosts are all upgraded at once. So the registration carries `LacksSnapshots`.

## Footprints

Each start was charged 8 MB until the next sample, which came long before a boot had allocated anything. The build now measures
the app's anonymous memory. Starts and resumes reserve that much until their first response, or 1 s after they run. For a clone it
is an upper bound, which matters only on a host that is almost full.
