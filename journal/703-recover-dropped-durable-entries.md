# 703: `cirrus recover` dropped an acknowledged deploy

**Found by** the `operator` tester. After a power loss right after a deploy, the recovered store lacked it, although its log had it.

**Cause.** etcd's `ForceNewCluster` discards entries above the stored commit index and the database's applied index. Neither is synced before a write is answered.

**Fix.** `dbcheck.CommitLog` first marks the whole log as committed.

**Test.** `TestRecoveryKeepsEntriesAboveStoredCommitIndex`.

**Cost.** A change that was never acknowledged can take effect, as after any failover.
