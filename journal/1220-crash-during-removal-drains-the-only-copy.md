# 1220: A crash during a removal drains the host with the only copy

**Found by** the `closes` tester.

**Symptom.** The old host was killed and restarted while `cirrus node remove` waited for a new host on a 3 Mbit/s link. It returned as draining, and all 6 requests got 503 `wake_timeout`, 10 to 30 s after its restart. No data loss was seen.

**Cause.** `RemoveNode` polls `requestRemoval`, which checks for the only copy only while the host is in service. One poll during the downtime stores the removal request.

**Regression.** No. fd32a551 has the outage even without the crash. This is a gap in the fix of [1131](1131-removal-moved-homes-before-copies.md).

**Fix.** A drain or removal also waits for a suspect or fenced host that has the only copy of a shard which another host is copying. It proceeds once the host is dead, or with `--force`.
Fencing moves the home to the joining replica, where it used to stay. The placement now returns it to a replica that has caught up.

**Tests.** `TestRemovalWaitsForACopyWhileItsHostRestarts`, `TestHomeReturnsToTheOnlyCopy`.

**Cost.** A drain of such a silent host waits up to 38 s. A home can move once more.
