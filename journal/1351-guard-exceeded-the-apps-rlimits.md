# 1351: The memory guard exceeded the app's own limits

**Found by** the `chronicle` tester. A restored app with `RLIMIT_AS` or `RLIMIT_DATA` of 273 MiB was killed when it appended to a buffer of 150 MiB.

**Cause.** Before an `mremap`, the guard copied the range to a second mapping of the same size. That `mmap` failed, and the guard kills a process that it cannot convert.

**Fix.** The guard converts in place. It reads 2 MiB, maps anonymous memory over it, and writes the nonzero pages back. The kernel merges the chunks into one area. I did not unmap the source while a second mapping grows: another thread could map into the hole.

**Test.** `TestStateSurvivesRestore/mremap_near_limits`.

**Cost.** A buffer of up to 2 MiB in the host during a conversion.
