# 640: The scrub never repaired the boot files of an awake service

**Found by** the `snapshots` tester. A corrupt file was still served after 120 s.

**Cause.** The scrub used its new extraction only if no instance held the old one.

**Fix.** Since [623](623-deleted-files-listed-after-a-resume.md), only Python's bytecode is extracted to the disk. The scrub compares that with the new extraction and repairs it in place.

**Test.** `TestRepairOfExtractedFilesReachesARunningInstance`.

**Cost.** The scrub reads those files.
