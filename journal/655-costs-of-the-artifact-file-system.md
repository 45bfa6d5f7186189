# 655: Regressions of the artifact file system

**Found by** the `files` tester, after [645](645-corrupt-app-file-served.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `listxattr` failed | Not implemented | It returns an empty list. `getxattr` still fails with `EOPNOTSUPP`, since an answer would add a round trip to each instance's lookups | `TestInstanceSeesItsFilesThroughTheArtifactReader` |
| A changed mode of the root directory failed every wake, without a repair | The checksum covered bits that the repair ignores | Directories always have mode 755 | `TestReadRepairsOrFails` |
| An app with `--cpu 0.25` made the host use 0.7 cores | The host serves `O_DIRECT` reads and lookups of missing names | Both are throttled for each artifact, and the kernel caches missing names | `TestOnlyRepeatableRequestsAreThrottled` |

Not fixed: readahead is not throttled, because all projects share its queue. An app that drops its own cache in a loop made the host use 0.38 cores.
The cache of deployed files is now charged to the instance, so queries in a file of 200 MB with `--memory 128MiB` were 5 to 20 times slower. Before, they were fast only while the host had the file in its own cache.

**Cost.** `O_DIRECT` reads and lookups of missing names wait once they exceed the [limit](../docs/using/sandbox.md). The cost of the other two fixes was not measured.
