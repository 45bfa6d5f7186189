# 757: Status and the console stated false things

**Found by** testers, beside other work.

| Statement | Cause | Fix |
| --- | --- | --- |
| "Uses no memory" and "no open requests" with an unreachable host | The console ignored `unreachableHosts`, and `leases` printed its note regardless | They name the hosts, and claim nothing about them |
| `asleep` with every host dead | Dead hosts were left out of the query | The state is `unavailable` |
| `asleep` for a service that cannot start | Hosts did not report failures | The home reports a failed last start, and the state is `failing` |
| "Suspended: no" with an unreachable home | Another replica answered | The row is omitted |
| A queued request as a lease of `r0` | Zero was formatted as a revision | It has no revision, and is shown as waiting |
| A deleted service, or old data while the controller hangs | The console kept its last result after an error, and had no timeout | It clears the view, and gives up a call after 8 s |

Entry 753 has the empty log of a dead host.

**Tests.** `TestConsoleShowsNoStateThatItCannotConfirm`, `TestUpdatedBootTimeoutAppliesAndStatusShowsFailedStarts`, `TestQueuedRequestHasNoRevision`. The row for suspension has none.

**Cost.** `Service.state` has two more values. A host forgets failed starts when it restarts.
