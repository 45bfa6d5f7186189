# 1020: A mass stop of suspended instances exhausted the host's memory

**Found by** the `closing` tester. A host with 768 MiB had 16 suspended services with heaps of 60 MiB, each of which writes to its heap 2 s after SIGTERM. When their database closed its connections, the OOM killer ended another service's streaming instance in 4 of 4 runs, and that service's log blamed its own memory limit. At the host's shutdown, 13 of 16 flushed. Runs with 3 GiB, or without the delay, passed. The last release has the bug too: 4 of 16 flushed. It was first listed as a known issue.

**Cause.** `finishWake` released the reserved footprint after at most 1 s. A resumed instance loads its pages on demand, so it has used little of it by then. Its stop slot is free after 250 ms. Each further stop thus saw free memory, down to half of the reserve since [1000](1000-full-memory-lost-suspended-instance.md), and all shutdowns ran at once.

**Fix.** A resume without requests keeps its reservation, less what it has loaded, until the instance exits, is suspended again or is taken over by a wake. Only a single one may use the reserve. Several share half of the headroom, and wakes get the rest. The end of a stop starts the next.

Three limits would have cut that queue short:

- A draining host's 60 s do not count the wait for other stops.
- An instance that has waited for others is not resumed in the last 13 s before the survival deadline, which would kill it. It waits for the next lease, as in [1001](1001-long-pause-lost-suspended-instances.md).
- `cirrus dev` kills a stopping node after an hour instead of 2 minutes.

All 16 instances then flushed with both triggers, and the stream stayed open. In one run, 27 of 27 wakes of a small service during the stops were answered within 30 ms. A drain with heaps of 150 MiB and shutdowns of 7 s took 117 s and lost no flush.

**Tests.** `TestResumeForAStopReservesMemoryUntilTheExit`, `TestResumeForAStopDoesNotReserveLoadedMemory`, `TestConcurrentStopsLeaveHalfOfTheHeadroomForWakes`, `TestQueuedStopDoesNotStartJustBeforeTheSurvivalDeadline`, `TestDrainKeepsAnInstanceThatWaitsForOtherStops`, `TestEndOfAStopStartsAWaitingOne`. The timeout of `cirrus dev` has no test.

**Cost.** The tester's 16 shutdowns of 4 s took 34 s in all. A waiting instance keeps its locks for up to 60 s, and must then reconnect in order to flush. Where one stop needs all the headroom, wakes go elsewhere or get `no_capacity` until the last has ended. An instance that does not fit when its HTTP server closes a connection is stopped instead of suspended again.

**Later.** The queue caused two regressions, [1070](1070-successor-overtook-queued-stop.md) and [1071](1071-cluster-shutdown-discarded-queued-stops.md). The latter removed the rule of 13 s and its test. [1072](1072-heap-of-several-wakes-not-reserved.md) corrected the size of the reservation.

**Open.** A burst of ordinary wakes has the same early release: `TestResumeForAWakeReservesTheMemoryThatItHasNotLoaded`, marked as a known bug, which exhausts no memory. The fix was not extended to them. An awake instance may never load its footprint, so the host would refuse wakes for as long as it runs, although memory is free.
