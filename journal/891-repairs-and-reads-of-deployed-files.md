# 891: Repairs misled or stalled the reads of deployed files

**Found from** three leads of the `files` tester, after [645](645-corrupt-app-file-served.md). Each was reproduced by a test, not on a cluster.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A file had the time of a repair, which the kernel caches without a timeout, and so a wrong `ETag` | A repair resets times only at its end | The checksum file has each name's time, and a lookup returns that | `TestModificationTimeIsThatOfTheDeploy` |
| `EIO` for an intact file whose artifact had lost its checksums | A read's 10 s included the verification of the whole artifact | They count only while the repair downloads | `TestReadOfAnIntactFileOutlastsASlowCheck` |
| One app's 1,024 blocked readahead requests stopped another app's read of 4 MiB until the test's timeout | All projects share the kernel's queue | At most 256 reads wait for repairs. The oldest fails, and the kernel repeats it if the app needs the data | `TestReadsThatWaitForARepairAreBounded` |

A read of a single page did not show the third bug. Synchronous readahead would remove the shared queue, but was rejected: a wake from disk would read its executable in serial steps.

**Cost.** 8 more bytes of checksums for each file. A thread that waits for a check cannot be killed until the check has read the artifact.
