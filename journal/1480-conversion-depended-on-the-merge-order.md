# 1480: The guard's conversion depended on the kernel's merge order

**Found by** reading the fix of [1351](1351-guard-exceeded-the-apps-rlimits.md). It was not observed, because the test machine's kernel is newer.

**Cause.** `replacePages` relied on each chunk merging into its predecessor. From Linux 6.1 to 6.11, `mmap_region` first checks the next area, and then passes that area's `anon_vma` to `can_vma_merge_after`. If both neighbors have pages of their own, the chunk joins only the next one. The range then consists of two areas, and the app's `mremap` fails with `EFAULT`. I read this in the kernel patches that add and replace that code. Later kernels prefer the left side, in `can_vma_merge_right`. Besides the last chunk, it affects any chunk before an anonymous part of the range.

**Fix.** The chunks get a protection that the memory after them lacks, such as `PROT_WRITE` alone. One `mprotect` then sets the real one, and that does not divide its range.

**Rejected.** Setting a flag on the next area would change memory that other threads use meanwhile.

**Test.** `TestConversionDoesNotDependOnTheMergeOrder` fails at any `mmap` that could merge into the next area. No kernel from 6.1 to 6.11 was run.

**Cost.** One more system call for each conversion.
