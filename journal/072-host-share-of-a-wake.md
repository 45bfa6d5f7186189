# The host's share of a wake

## Problem

Between the ACQUIRE frame and the app's first read, everything but the restore itself is overhead. All figures are from a 32-core VM at a load average of 80 to 115 from other work, with the Go test app (one image of 2 MB, in the page cache).

## Structure

One mutex serializes the gate and the escrow. A warm request takes it twice, on its event loop, with no goroutine switch: 0.29 µs for acquire and release, and 0.43 µs with 8 threads (`BenchmarkWarmLease`, at a lower load). That allows 2 million requests per second on one host, so neither an owning goroutine nor a lock per shard was tried. The clock is read under the mutex, so that a paused process cannot admit with an old time.

With a fake driver a wake takes 24 to 30 µs (`BenchmarkWake`). In a real host, where threads sleep and caches are cold, temporary timestamps gave these medians in two runs:

| Step | µs |
| --- | --- |
| Decision until the instance's goroutine runs | 49, 44 |
| Catalog lookup and two `stat` calls | 74, 71 |
| `Driver.Restore` returns | 344, 418 |
| Until the app runs | 2,655, 2,788 |

The shell's own part is about 0.12 ms. The table hides a larger cost after its last row: waking the driver's goroutine, the instance's goroutine and the event loop, then connecting and writing the request, while the restored app goes back to sleep.

## Leasing before the restore completes

The listener exists when `Restore` returns, so the request can wait in its backlog. One binary alternated between the two orders by instance number, so both saw the same noise. Cold time to first byte, p50 ms, 133 to 200 wakes per cell:

| Order | Runs |
| --- | --- |
| Lease after the restore | 5.16, 5.25, 5.06, 6.23, 5.11, 5.44 |
| Lease first | 4.60, 4.85, 4.57, 5.66, 4.76, 4.61 |

The gain is about 0.5 ms, or 10%. It may be smaller on an idle machine. A third variant only sent an early LEASED frame and gained nothing (6.17, 5.07, 5.38 against the last three runs). The experiment was flawed: at that request rate the router already sends the request with the ACQUIRE.

Leasing first needed three things:

1. **No replay.** After a failed restore the router sends the request again, which is right only if the app never ran. The restore program released the app's threads before it reported success, so a kill between the two would have replayed a delivered request. It now reports first, and the driver reads the report again after a timeout. The measurements above precede that change.
2. **Bounds.** The gate considers such a restore finished, so its limit on parallel restores and its wake timeout do not apply. At most one restore per two cores is overlapped, which leaves a burst to the gate's fair queue. An overlapped restore is killed after 2 s, and after any failure that snapshot's next restore takes the ordinary order.
3. **A truthful `Server-Timing`.** The rest of the restore is added to the reported wake duration when the response head is sent.

What remains: a request that arrives during the last milliseconds of an overlapped restore has no `Cirrus-Wake` header, and an upload that has outgrown the router's copy gets `503 restore_failed` rather than a retry if the restore fails.
