# 699: The conversion of a read-only range exceeded RLIMIT_DATA

**Found by** the `identities` tester, as a remainder of [1351](1351-guard-exceeded-the-apps-rlimits.md). The guard killed the app.

**Cause.** The new memory was writable until the last chunk, and so counted as data.

**Fix.** It has the range's own protection from the start. A tracer's writes through `/proc/PID/mem` ignore that.

**Test.** `TestStateSurvivesRestore/mremap_of_read_only_memory`.

**Cost.** A kernel that is booted with `proc_mem.force_override=never` refuses those writes, so there the guard kills an app that grows a read-only range of its snapshot.
