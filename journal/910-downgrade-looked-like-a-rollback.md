# 910: A downgrade looked like a rollback

**Found by** the `recheck` tester, from reading the code. A controller started before its recorder, ran the previous release for a while, and was upgraded again. It then stopped serving with "the store was rolled back", although its disk was intact.

**Cause.** A start without the recorders stores its log position for a later comparison (entry 782). The previous release ignores that record and overwrites the recorder's evidence with later indexes, which then exceeded the position.

**Fix.** Once the record is committed, the controller adds its random process ID to the keys of the evidence's index map. Every release merges and forwards all keys of that map; a new field would be dropped by an earlier recorder. Evidence with the key was written after the start, so it is compared with the current commit index. No lost history can contain the key.

Deleting the records after any run of an earlier release was considered and rejected: it would also discard evidence that nothing had overwritten.

**Test.** `TestDowngradeAfterAnUnverifiedStartIsNoRollback`.

**Cost.** Each start without the recorders adds one entry to the evidence, until the next restore or recovery.

**Not reproduced.** The same tester suspected that a full store blocks such a start. The size limit refuses only tenants' new records, and the loop that ends etcd's own alarm already runs then. `TestFullStoreRestartsBeforeItsRecorders` covers the size limit, and passed unchanged.
