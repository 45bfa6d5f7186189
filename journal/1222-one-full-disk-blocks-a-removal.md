# 1222: With four hosts, one full disk blocks the removal of another host

**Found by** the `handovers` tester.

**Symptom.** With four hosts, 12 services and one full disk, another host was still `active,draining` 90 s after `cirrus node remove`, in 2 of 2 runs. No request failed. With seven hosts, three successive removals each ended within 32 s.

**Cause.** Every host is already a replica of the shard, so `replaceStalledCopy` finds no candidate. `hasUncopiedReplicas` still requires three copies, because the stalled host counts as in service.

**Regression.** Yes: the last release, 2161006, passes. fd32a551 already fails.

**Fix.** A host reports in its renewals that a copy has failed for lack of disk space. A removal then does not count it among the hosts that can take the shard, but still requires two other copies.

**Rejected.** Excluding stalled hosts: that timeout cannot tell a failing copy from a slow one, and only the leader knows it.

**Tests.** `TestRemovalWaitsForAFullDiskOnlyToKeepTwoCopies`, `TestJoiningReplicaReportsAFullDiskUntilItsCopySucceeds`, and `TestDiskSpaceReportsKeepTheCapAndTheStream` in the simulator.

**Cost.** The shard has two copies until the full host has space. Each change of the report is one store write. A host or controller of an earlier release ignores the field.
