# 1600: A drain trusted a replica that had missed deploys

**Found by** the `operations` tester. One of two hosts had a full disk during six deploys. `cirrus node remove` of the other ended after 0.5 s, and all six services answered 503 `no_capacity`. A drain did the same.

**Cause.** A replica that had caught up once counted as a copy for good. Hosts reported failed boots ([1273](1273-removal-discarded-the-only-snapshots.md)) and a full disk while joining ([1222](1222-one-full-disk-blocks-a-removal.md)), but no other failed or pending prefetch.

**Fix.** `ListFailedRebuilds` also returns the services whose files a replica has yet to obtain. A drain or removal begins only once a successor has each. With three hosts a removal waits for both successors.

**Rejected.** Always waiting for two successors: with four hosts, one full disk would block a removal again, although the fourth host copies the shard during the drain.

**Tests.** `TestDrainAndRemovalWaitForASuccessorThatMissedADeploy`, `TestRemovalWaitsForAMissedDeployOnlyToKeepTwoCopies`, `TestServiceIsListedAsUncopiedWhileTheDiskIsFull`.

**Cost.** One new response field. A drain, like a removal, now waits up to 10 minutes for an answer from one successor of each shard. A successor of an earlier release reports nothing ([1521](1521-removal-trusted-a-silent-successor.md)).
