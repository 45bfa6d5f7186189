# 689: Downloads on a slow link never finish (open)

**Found by** the `sockets` tester. With 8 Mbit/s to the only host, four deploys of 8 MiB transferred 100 MiB in 110 s, and none finished. One alone took 9 s. The last release has the bug too.

**Cause** (inferred from the code). Each blob has 20 s, whatever its progress. The downloads share the link, time out together and restart from their first byte.

**Open.** No fix was built. A timeout on the lack of progress would let slow hosts hold the controller's download slots without a bound, which [1060](1060-silent-host-held-download-slots.md) prevents. A host would need to lower its concurrency after a timeout instead.

**Test.** `TestDownloadContinuesWhileItMakesProgress`, marked as a known bug.
