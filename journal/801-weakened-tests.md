# 801: Tests that were deleted or weakened before the second release

Found by a review of the tests' history.

| Earlier test or assertion | Now | As strict? |
| --- | --- | --- |
| `TestSlowMachinesStarvedHostsCutNoStream`: no cut stream while one loop iteration outlasts the ping timeout | `TestSlowIterationKeepsTheSessionOpenAndSilent` | For that cause, yes. With the heartbeat removed it fails after 3 s with the unanswered ping that [entry 200](200-overload-with-many-routers.md) found in the routers' logs. It is deterministic and runs in CI, and the deleted test needed `-full`, 14 idle CPUs and cgroups v1 |
| The same, for unknown causes | `TestHostsAtFullCPU`, and `TestPeakSharedCPUsCutNoStream` with `-full` | No. They do not reach 1/144 of a CPU per host. The emulation was not restored: a starved host holds locks of the shared kernel ([entry 196](196-emulated-slow-machines.md)) |
| A burst starts at most 11 instances | At most 11 on each host, and 13 in total | Restored for a burst that does not spread, which was the only case when the bound was set |
| The first request of a burst completes | At least 64 complete, and all others are returned undelivered | Neither implies the other. The old one fails a correct host whose loop has stalled |
| No silence for a queued request within twice a timeout of 1 s | The same with 4 s | Yes: the session's timers scale with the timeout |
| Goodput in the flood tests | A quarter of the capacity with `-full`; by default, nine responses for each client timeout | No. It asserts speed, which a shared machine cannot. Their assertions on cut streams and on neighbors' requests allow no failure |
