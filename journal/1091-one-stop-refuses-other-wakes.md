# 1091: One stop's unused reservation refuses other wakes

**Found by** the `queues` tester, as a regression of [1072](1072-heap-of-several-wakes-not-reserved.md). On a single host with 768 MiB, a service allocated 70 MiB in each of nine wakes, and then shut down for 9 s without touching its heap. A service with a heap of 1 MiB got 503 `no_capacity` in 2 of 2 runs, although at most 170 MB of anonymous memory were in use. Before 1072, and on 2161006, it got 200.

**Cause.** `reserveForIdleResume` raises the first stop's reservation to its image's writable memory, up to all free memory and half of the reserve. No wake fits until the exit.

**Fix.** The part of the reservation above the footprint leaves wakes as much as half of the reserve, which is at least 64 MiB. If the shutdown then loads all of a heap that fitted without those wakes, the other half of the reserve absorbs them. The script then passed.

**Rejected.** Letting wakes use all that a stop has not loaded would exhaust the host's memory if the shutdown does touch its heap, which the host cannot know.

**Test.** `TestSingleStopLeavesMemoryForASmallWake`.

**Cost.** Such a stop and those wakes can together use the whole reserve. Further wakes still go elsewhere or get `no_capacity` until the exit.
