# 1222: With four hosts, one full disk blocks the removal of another host

**Found by** the `handovers` tester.

**Symptom.** With four hosts, 12 services and one full disk, another host was still `active,draining` 90 s after `cirrus node remove`, in 2 of 2 runs. No request failed. With seven hosts, three successive removals each ended within 32 s.

**Cause.** Every host is already a replica of the shard, so `replaceStalledCopy` finds no candidate. `hasUncopiedReplicas` still requires three copies, because the stalled host counts as in service.

**Regression.** Yes: the last release, 2161006, passes. fd32a551 already fails.

**Possible fix.** Exclude stalled hosts from the required count. No fix was built, and the bug is open. The known issue, which said that it takes two full disks, now names this case.

**Test.** The subtest `no successor` of `TestStalledSuccessorOfAStalledReplicaIsReplaced`, marked as a known bug.
