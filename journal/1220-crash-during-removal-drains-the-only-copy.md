# 1220: A crash during a removal drains the host with the only copy

**Found by** the `closes` tester.

**Symptom.** The old host was killed and restarted while `cirrus node remove` waited for a new host on a 3 Mbit/s link. It returned as draining, and all 6 requests got 503 `wake_timeout`, 10 to 30 s after its restart. No data loss was seen.

**Cause.** `RemoveNode` polls `requestRemoval`, which checks for the only copy only while the host is in service. One poll during the downtime stores the removal request.

**Regression.** No. fd32a551 has the outage even without the crash. This is a gap in the fix of [1131](1131-removal-moved-homes-before-copies.md).

**Possible fix.** Once a removal waits for a copy, keep waiting while the host may return. A dead host must stay removable. No fix was built, and the bug is open.

**Test.** `TestRemovalWaitsForACopyWhileItsHostRestarts`, marked as a known bug.
