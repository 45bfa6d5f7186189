# 1020: A mass stop of suspended instances exhausts the host's memory

**Found by** the `closing` tester. A host with 768 MiB had 16 suspended services with heaps of 60 MiB, each of which writes to its heap 2 s after SIGTERM. When their database closed its connections, the OOM killer ended another service's streaming instance in 4 of 4 runs, and that service's log blamed its own memory limit. At the host's shutdown, 13 of 16 flushed. Runs with 3 GiB, or without the delay, passed. The last release has the bug too: 4 of 16 flushed.

**Cause.** `finishWake` releases the reserved footprint after at most 1 s. A resumed instance loads its pages on demand, so it has used little of it by then. Its stop slot is free after 250 ms. Each further stop thus sees free memory, down to half of the reserve since [1000](1000-full-memory-lost-suspended-instance.md), and all shutdowns run at once.

**Open.** No fix was tried. One needs to hold the reservation of a resume without requests until the instance exits, is suspended again or is taken over by a wake, less what it has loaded. Stops then wait for each other, so the 60 s limit of a draining host must count stopping instances as running. Otherwise the host discards those that wait.

**Test.** `TestResumeForAStopReservesMemoryUntilTheExit`, marked as a known bug. It shows the early release, and does not exhaust any memory.
