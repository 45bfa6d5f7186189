# 1200: A stalled copy gets a successor

**Found by** the `manual` tester; see journal entry 1137. One host's full disk blocked the removal of another.

**Fix.** The leader marks a host as stalled when the number of its joining replicas has not fallen for 30 s. If a draining host waits for such a replica, the placement adds another and marks the stalled one as leaving. Both copy until the successor has caught up, so the timeout need not tell a failing copy from a slow one, and hosts report nothing new. The removal still waits for three copies.

**Cost.** During a drain, a slow shard may be copied twice. The successor may share a zone or machine with another replica until balancing moves it. In the tester's scenario the removal ended 54 s after the cluster's start.

**Open.** A shard has one leaving replica, so a successor that stalls too is not replaced: `TestStalledSuccessorOfAStalledReplicaIsReplaced`.

**Tests.** `TestReplicaThatNeverCatchesUpIsReplaced`, `TestStalledMoveFromADrainingHostIsReplaced`, `TestSlowCopiesAreNeverRestarted`, `TestHostIsStalledOnlyWhileNoCopyEnds`.
