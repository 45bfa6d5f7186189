# 1062: Replacing hosts lost snapshots

**Found by** the `recovery` tester, who joined three hosts and removed the three old ones, each within 1 s. Eight of 12 services lost every snapshot and refused requests for up to 19 s.

**Cause.** A host exits when a renewal tells it of its removal, and waits only for its streams. The placement kept it as a source for the new replicas, but it had exited by then.

**Fix.** Renewals tell the host only to drain while it has a caught-up replica of a shard that has fewer than three on hosts in service, or fewer than there are such hosts. The request is stored at once, so it outlives the command and the controller.

**Test.** `TestRemovedHostRunsUntilItsReplicasAreCopied`.

**Cost.** A removal lasts as long as the copies. If a new replica cannot catch up, as on a full disk, the command fails after 10 minutes and the host stays drained until that is repaired or it gets SIGTERM. A controller of an earlier release does not wait.
