# 1481: The guard's conversions dropped an area's flags

**Found by** the `leads` tester, by reading. In a restored app, `MADV_DONTNEED` cleared `MADV_DONTFORK`, so a child inherited the range. A discard also zeroed and unlocked locked memory instead of failing, and `mremap` dropped a lock and `MADV_DONTDUMP`.

**Cause.** A discard mapped new memory with only the old protection. A copy repeated only the three flags that a restore keeps.

**Fix.** A copy repeats locks and hints too. A discard keeps locks, and leaves a locked area to the kernel's refusal. It finds a lock with `msync(MS_INVALIDATE)`, and reads `smaps` only for a locked area.

**Open.** A discard of unlocked memory still clears `MADV_DONTFORK`. A probe for that flag had a race, and [1671](1671-discard-set-a-false-dontfork.md) removed it.

**Rejected, not built.** Reading `smaps` at each discard walks all page tables, and a garbage collector discards many small ranges.

**Limit.** A discard still drops hints, which affect only speed and core dumps. A copy applies each hint to its whole range, so that this cannot make `mremap` fail.

**Test.** `TestStateSurvivesRestore`: `advice_after_discard`, `lock_after_mremap` and `discard_of_locked_memory`.

**Cost.** The first discard of a range takes one more injected call for each area. On a loaded machine, 500 discards of 8 KiB in a clone took 204, 210 and 439 µs each, against 90, 129 and 413 µs before.
