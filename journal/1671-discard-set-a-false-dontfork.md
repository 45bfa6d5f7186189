# 1671: A discard set MADV_DONTFORK on a page that never had it

**Found by** the `checkpoints` tester. In a clone, one thread discarded a page while another called `mlock` or `MADV_DONTDUMP` on the next one. A later child got SIGSEGV on 103 and 136 of 300 such pages.

**Cause.** The fix of [1481](1481-conversions-dropped-area-flags.md) called `MADV_DOFORK` on one page, and took a divided area as proof of the flag. Other threads run meanwhile, and any flag that they change divides the area too.

**Fix.** The probe is removed. A discard still keeps a lock, and a copy keeps all flags.

**Rejected, not built.** Confirming a division in `smaps` comes too late: the probe has cleared the page's own flag, and another thread may have just set its neighbor's. Reading `smaps` first, or stopping all threads, would slow each first discard of a garbage collector.

**Test.** `TestStateSurvivesRestore/discard_beside_changing_flags` failed in three of three runs without the fix.

**Cost.** A discard of unlocked memory clears `MADV_DONTFORK` again, so a child inherits the range. `TestDiscardKeepsARangeExcludedFromForks` has those cases of `advice_after_discard`, and is marked as a known bug.
