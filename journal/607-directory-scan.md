# 607: A directory scan skipped and repeated entries after a resume

Found by the `suspension` tester: 1,363 of 3,000 entries in `/tmp`, and 834 in `/app`.

## Cause

A directory's position depends on the order in which its entries were created, and a restore uses another order.

## Fix

The first fix refused every directory whose position was neither its start nor its end. It tested for the end on a new
description, and so accepted two states that a restore changed:

- A merged directory of an overlay keeps its listing in the app's description. After the app deleted the files that it
  had read, the position was past the end of a new listing. Both descriptions must now be at the end.
- After the app deleted the unread files on a tmpfs, a restore gave the position to another entry. The checkpoint now
  saves the position that the kernel reports at the end.

A restore now creates entries in the reverse order of their listing, in `/tmp` and in the upper directory of `/app`.
Current kernels allocate tmpfs offsets from 3 and list the newest entry first (`fs/libfs.c`). A suspension accepts a
partly read directory if its offsets descend to 3 without a gap, since each entry then gets the same offset again.
Translating only the position was rejected: libc's buffer and the results of `telldir` hold offsets too.

Tests: `TestDirectoryScanIsResumedExactlyOrPreventsSuspension`,
`TestDirectoryScanWhoseUnreadFilesWereDeletedEndsAsWithoutASuspension`, and the case `directory_scan` of `TestUnsupportedStateIsNamed`.

## Cost

An instance that is idle in the middle of any other scan still gets SIGTERM: a deployed or system directory, one with a
gap in its offsets or with a socket, and any directory on a kernel whose offsets ascend. A snapshot for clones refuses every scan.
