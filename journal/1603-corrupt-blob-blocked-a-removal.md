# 1603: One corrupt blob blocked a removal

**Found by** the `operations` tester. With five hosts and one corrupt blob on the only controller, the removal of a replica still waited after 100 s, although two other replicas had the service.

**Cause.** Only controllers supply artifacts, so no successor could make the third copy for which the removal waited. [1136](1136-lost-files-blocked-removal.md) had accepted that.

**Fix.** A joining host reports a blob that no controller has like a full disk ([1222](1222-one-full-disk-blocks-a-removal.md)). Once a successor and its replacement have both reported a failure, the removal requires only two other copies.

**Failed attempt.** The report alone passed with five hosts, but only because no sixth could count as a candidate.

**Rejected.** Confirming the shard: the home could then move to a host that cannot serve the service.

**Tests.** `TestJoiningReplicaReportsACopyThatALostBlobBlocks`, `TestRemovalEndsWithTwoCopiesAfterTwoSuccessorsHaveFailed`.

**Cost.** The removal first waits 30 s for the replacement. The service has two copies until it is deployed again, and a second removal waits for that. Two full disks now also end a removal with two copies. The report is per host, so that host's other shards can get their third copy after the removal.
