# 913: A stalled bucket blocked the downloads from a controller's disk

**Found by** the `runbook` tester, from reading the code. While 128 downloads waited for a bucket that did not answer, the download of an artifact on the controller's disk failed after 20 s.

**Cause.** The 64 slots of entry 721 were taken before the request was read, so all sources shared them.

**Fix.** Blobs on the disk have 64 slots of their own.

**Test.** `TestStalledBucketBlocksNoDownloadFromDisk`.

**Cost.** A controller that serves both kinds can hold 128 blobs in memory instead of 64.
