# 899: A brief lack of descriptors lost suspended instances

**Found by** the `audit` tester, with 36 simultaneous resumes on a host with 512 descriptors. 16 of 316 instances got no SIGTERM.

| Cause | Fix | Test |
| --- | --- | --- |
| An image's base was opened beside the restore, and could fail after that had taken the kept connections | The restore program starts only when all files are open | `TestStartupFailsIfTheBaseCannotBeOpened` |
| A shutdown took a failed open in `/proc` for an exited process, and skipped its signal | It retries for 2 s | `TestSignalOutlastsALackOfDescriptors` |
| Without process events, a failed `pidfd_open` counted as an exit, which reset complete responses | It is retried | `TestLackOfDescriptorsIsNoExit` |

After the first fix, four runs lost 0 to 2 of about 310 instances. After the second, three runs lost none.

**Cost.** A wake reads the indexes of its image and bases before the restore program, and no longer beside it. This was not measured.
