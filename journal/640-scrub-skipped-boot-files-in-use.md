# 640: The scrub never repaired the boot files of an awake service

**Found by** the `snapshots` tester. A corrupt file was still served after 120 s.

**Cause.** The scrub used its new extraction only if no instance held the old one.

**Fix.** Since [623](623-deleted-files-listed-after-a-resume.md), only Python's bytecode is extracted to the disk. The scrub compares that with the new extraction and repairs it in place.

**Test.** `TestRepairOfExtractedFilesReachesARunningInstance`.

**Cost.** The scrub reads those files.

**Open.** An instance reads corrupt bytecode until the scrub. Two prototypes were measured with 1,000 files of 16 KiB, from the restore to the first response, 15 times each in turn. The machine's load average was about 300, so only the ratios matter.

| Variant | Minimum | Median | Why it was dropped |
| --- | --- | --- | --- |
| Mount the shared files, as now | 13 ms | 37 ms | |
| Checksum every file before each start | 137 ms | 235 ms | A running instance still reads a file that becomes corrupt later |
| Extract the image's copy into each instance | 379 ms | 684 ms | Every wake of such an app pays that, and each instance holds its own copy |
