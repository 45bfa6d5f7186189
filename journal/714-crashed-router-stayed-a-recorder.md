# 714: A crashed router stayed a recorder

**Found by** the `operator` tester. After a later power loss that destroyed one machine, no controller started.

**Cause.** Suspect recorders were kept, and a silent router is suspect for good.

**Fix.** A recorder is replaced after 10 s of suspicion.

**Test.** `TestCrashedRouterIsReplacedAsRecorder`. It fails with a build of 2161006.

**Cost.** None.
