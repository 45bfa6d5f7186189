# 1091: One stop's unused reservation refuses other wakes (open)

**Found by** the `queues` tester, as a regression of [1072](1072-heap-of-several-wakes-not-reserved.md). On a single host with 768 MiB, a service allocated 70 MiB in each of nine wakes, and then shut down for 9 s without touching its heap. A service with a heap of 1 MiB got 503 `no_capacity` in 2 of 2 runs, although at most 170 MB of anonymous memory were in use. Before 1072, and on 2161006, it got 200.

**Cause.** `reserveForIdleResume` raises the first stop's reservation to its image's writable memory, up to all free memory and half of the reserve. No wake fits until the exit.

**Why the queue stays.** Without it, simultaneous stops exhaust the host's memory, and the kernel kills instances that have not flushed and those of other services ([1020](1020-mass-stop-exhausts-host-memory.md)). Without the larger reservation, the same happens with heaps that have grown over several wakes. That is worse than an explicit refusal that ends with the shutdown.

**No fix was built.** One would need to let wakes use `overcommittableBytes`, or to limit the reservation above the footprint to half of the headroom while other stops still count all of it. Either overcommits the host if the shutdown does touch its heap.

**Test.** `TestSingleStopLeavesMemoryForASmallWake`, marked as a known bug.
