# 1782: A usage report keeps its identity

**Problem.** A rolled-back disk counted usage twice ([1520](1520-rolled-back-disk-repeated-usage.md)), and a host that exited with a full disk lost its unconfirmed usage and its count of dropped log lines.

**Cause of the repetition.** Usage changed its identity. A restarted host saved its own usage under its predecessor's reporter ID and sent it under a new one, and each save divided the services among reports anew.
Two flags and a rewrite of the file before each send tried to keep the file current, which no rollback respects.

**Fix.** An increment joins one report, with the ID of its own process, when it is first recorded. Reports only grow until they are sent. Any saved copy is then a subset of the sent report with the same identity, so the flags and the rewrite are deleted.

A controller remembers 17 IDs of a host.

| Option for older IDs | Verdict |
| --- | --- |
| Keep cursors for 30 days, and let hosts drop older reports | Each report rewrites the record, which a host that restarts often would inflate. It also drops usage after a long outage. Not built |
| Seal a report at each save | The backlog grows with the outage: one report every 5 s. Not built |
| **Keep the latest start time of the evicted IDs** | Constant size. An unknown saved report that is not newer has been counted, since a host sends in order |

The last needs the host's clock only for saved reports. A process whose clock is behind the start of its 18th predecessor, and which never reaches a controller, loses its usage.
Controllers of 298e2f1f ignore the new fields and keep 17 IDs. One of 2161006 knows one ID, so controllers are upgraded before hosts.

**Full disk.** `util/reservedfile` allocates two files at the start and overwrites them in turn, so a crash during a write keeps the previous value. The backlog reserves 2 MiB, and the counts of dropped lines 512 KiB.
A ballast file that is freed on demand was rejected without a trial: another writer can take the space. A copy-on-write file system, or a disk that has been full since before the reservation, still fails the write.

**Tests.** `TestRollbackToTheBacklogOfTwoProcessesRepeatsNoUsage`, `TestRollbackPastManyProcessesRepeatsNoUsage`, `TestUsageSurvivesRestartsWithAFullDisk`, `TestCountOfDroppedLinesSurvivesARestart`, `TestBacklogOfAnEarlierReleaseIsReported`.
