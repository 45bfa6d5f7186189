# 901: A snapshot stays in the page cache while its host is dead (open)

**Found by** the `audit` tester. 65 s after SIGKILL of the host, all 102 MiB of a snapshot were still cached.

**Cause.** Only the host process drops those pages.

**Open.** The pages are encrypted and reclaimable. Three fixes were considered, and none was built:

- `cirrus-pager` outlives the host, but runs one fixed program with the descriptors of its start. It would need a protocol that adds and removes each image and its bases, on the wake path, and that is repeated for its replacement. A missed removal would keep a deleted image's disk space allocated. It also does not run without FUSE.
- Reading cold chunks with `O_DIRECT` gives up `POSIX_FADV_WILLNEED`, with which the reader overlaps the reads of later chunks.
- Dropping each chunk after its use leaves those that were read ahead and never used, and adds a call that can wait for every CPU to each miss.

**Test.** `TestPagesLeaveTheCacheWhenTheirReaderDies`, marked as a known bug.
