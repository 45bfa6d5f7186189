# 901: A snapshot stays in the page cache while its host is dead (open)

**Found by** the `audit` tester. 65 s after SIGKILL of the host, all 102 MiB of a snapshot were still cached.

**Cause.** Only the host process drops those pages.

**Open.** No fix was attempted. A helper that outlives the host would need a descriptor of each snapshot in use. The pages are encrypted and reclaimable.

**Test.** `TestPagesLeaveTheCacheWhenTheirReaderDies`, marked as a known bug.
