# 1744: Conversions keep MADV_DONTFORK and ignore mlockall

The guard converts memory of an image by mapping anonymous memory over it. A discard thereby cleared `MADV_DONTFORK` ([1671](1671-discard-set-a-false-dontfork.md)). After `mlockall(MCL_FUTURE)`, the new mapping was locked, or failed and killed the process ([1672](1672-discard-after-mlockall-kills-a-clone.md)).

The first idea was to load all memory of such a process eagerly. That misses an app which makes either call after its restore, as both tests do. V8 can also mark its whole heap with `MADV_DONTFORK`, so Node would lose the lazy load.

**`MADV_DONTFORK`.** Only `smaps` shows the flag, and it walks the page tables. So the restore program lists the ranges that have it, and the guard reads that list. The list cannot become wrong, because the guard now converts a range before `MADV_DONTFORK` or `MADV_DOFORK` changes it, as it does before `mremap` moves it. A restored app pays for a round trip at each of those calls.

**`MCL_FUTURE`.** `mremap` gives an area the flags of its source, and ignores the setting. A restore maps one inaccessible template page. The guard copies it with `MREMAP_DONTUNMAP`, and grows the copy onto the range. That needs no locked page, which was the objection in 1672, and takes four injected calls instead of one. The added time was not measured.

`mremap` can count the replaced range against `RLIMIT_AS` and `RLIMIT_DATA`, which `mmap` does not. After `ENOMEM` the guard at first used `mmap`, so an app with the setting kept the old behavior for any range larger than its room. It now halves the part that it replaces at a time, and uses `mmap` only below 64 KiB, which bounds the injected calls. Unmapping the range first would need no room, but another thread could take the gap.

Converting all memory at `mlockall` was rejected. A later `mremap` must still join the areas into which a restore has divided a mapping, and joining them all in advance would lose guard pages and flags.

A save silently dropped `MCL_FUTURE` if no area was locked yet. It now tests whether a new page is locked, and refuses the app as it does for `mlock`.

Tests: the cases `fork_exclusion_after_discard`, `discard_after_mlockall`, `mremap_after_mlockall`, `discard_near_limits` and `discard_near_limits_after_mlockall` of `TestStateSurvivesRestore`, and `future_lock` of `TestUnsupportedStateIsNamed`.
