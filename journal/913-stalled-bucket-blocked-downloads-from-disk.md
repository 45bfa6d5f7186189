# 913: A stalled bucket blocked the downloads from a controller's disk

**Found by** the `runbook` tester, from reading the code. While 128 downloads waited for a bucket that did not answer, the download of an artifact on the controller's disk failed after 20 s.

**Cause.** The 64 slots of entry 721 were taken before the request was read, so all sources shared them.

**Fix.** Blobs on the disk have 32 of the slots, and the other sources 32.

**Failed attempt.** With 64 slots for each kind, the reproducer of 721 failed: 320 stalled downloads grew the controller by 627 and 643 MiB, against 550 and 573 before. With 32 they grew it by 326 and 343 MiB.

**Test.** `TestStalledBucketBlocksNoDownloadFromDisk`.

**Cost.** Half as many downloads of one kind run at once, so stalled hosts delay the others for longer.
