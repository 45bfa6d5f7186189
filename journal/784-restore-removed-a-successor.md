# 784: A restore removed the successor of a draining host

**Found by** the `runbook` tester. A backup from during a host's removal made the restored cluster remove the host that had since joined under that name.

**Cause.** The pending request passed to the node by name.

**Fix.** A request for a drain or removal passes only to a node without a later join time.

**Test.** `TestPendingRemovalInBackupSparesTheSuccessor`.

**Cost.** None.
