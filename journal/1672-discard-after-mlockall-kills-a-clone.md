# 1672: A discard after mlockall kills a clone (open)

**Found by** the `checkpoints` tester. A clone called `mlockall(MCL_FUTURE)`, and then `MADV_DONTNEED` on 16 MiB of unlocked memory from its boot. The guard killed it, and the client got 502. With four pages, the second discard failed with `EINVAL`. A booted instance passed both cases.

**Cause.** The `mmap` of `replaceWithZeros` creates a new mapping, which `MCL_FUTURE` locks. It fails with `EAGAIN` above `RLIMIT_MEMLOCK`. The conversion for `mremap` uses the same call, but was not tested.

**Open.** Three fixes were considered, and none was built:

- `munlock` after the `mmap` does not help above the limit.
- `munlockall`, and `mlockall` without `MCL_FUTURE`, clear the setting but change the lock of every other area.
- Mapping one page elsewhere, unlocking it and growing it onto the range with `mremap` still needs a page below the limit. A temporary mapping also counts against the app's other limits, as in [1351](1351-guard-exceeded-the-apps-rlimits.md).

**Test.** `TestDiscardAfterMlockallLocksNothing`, marked as a known bug.
