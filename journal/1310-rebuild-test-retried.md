# 1310: The test of a rebuild accepted a refused request

**Found by** a review of changed assertions. After [1202](1202-rebuild-outlasted-the-wake-timeout.md), `TestDamagedSnapshotIsFetchedOrRebuilt` retried on `wake_timeout`, and did not check the heap and boot of the first response. It would have passed if a rebuild never served the request that caused it.

**Fix.** The assertions are those of `2161006` again, and the test no longer runs beside the others of its package. At a load average of 350 the request took 1.8 to 2.0 s of its 10 s. It passed 20 of 20 runs, and 5 of 5 on two cores.

**Cost.** About 8 s of the package's time are sequential. A stall like that of 1202 fails the test again.
