# 1601: Balancing discarded the only snapshots

**Found by** the `operations` tester. Three hosts served 24 apps that could no longer boot. Within 10 s after three hosts of another compatibility class joined, 11 answered 503 `restore_failed`, and the old hosts then deleted their snapshots.

**Cause.** A joining replica confirms a shard although an app has failed to boot, and the move then dropped its source. [1273](1273-removal-discarded-the-only-snapshots.md) added a check only to removals.

**Fix.** A move keeps its leaving replica until all other replicas have answered, and lack no service that the leaving one may have. `moveVerifier` asks them outside the placement loop, so no repair waits for it. A drain, or an outage of over 60 s, still drops the replica.

**Rejected.** Keeping only the last replica of a class: the controllers do not know the classes, and one disk would hold the only snapshot.

**Tests.** `TestMoveKeepsItsSourceWhileAnotherReplicaMayLackAService`, `TestKeptLeavingReplicaDelaysNoRepair`.

**Cost.** Each batch of moves costs one call to each of its hosts. An affected shard keeps four replicas and its home, and the leader asks its hosts every 5 s. That includes an awake app whose lock prevents a second boot. A host of an earlier release reports nothing ([1521](1521-removal-trusted-a-silent-successor.md)).
