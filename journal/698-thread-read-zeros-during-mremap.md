# 698: Another thread read zeros during an mremap in place

**Found by** the `identities` tester, as a regression of [1351](1351-guard-exceeded-the-apps-rlimits.md).

**Cause.** The guard maps zeros over each chunk before it refills it. It let other threads run if the call had `MREMAP_MAYMOVE`, although the range stays in place when the addresses after it are free.

**Fix.** The guard also stops the process in that case. Stopping it for every conversion was rejected, since each moving `realloc` would then interrupt the other threads' waits.

**Test.** `TestStateSurvivesRestore/reader_during_mremap_in_place`.

**Cost.** One more query of the address space for each conversion, and a pause of all threads if the range grows in place.
