# 755: Concurrent deploys exceeded the storage quota

**Found by** the review of entry 773, which left this case open. With five controllers, three concurrent deploys of 1 MiB succeeded under a quota of 2.5 MiB in 3 of 6 runs of the new test.

**Cause.** Each controller checked its own disk and its own reservations. An artifact needs only a majority, so no disk need have them all.

**Fix.** Under a quota, the commit that makes an artifact durable is conditional on the project having no newer artifact record. Before it, the controller fetches the project's durable artifacts that it has not yet copied, and checks the total. A range condition needs no counter record. Rewriting the project's record instead would have made every first deploy conflict with itself.

**Tests.** `TestStorageQuotaCoversConcurrentDeploysThroughDifferentControllers`, `TestControllersThatShareABucketShareTheQuota`.

**Cost.** Under a quota and without a bucket, the controller that receives a deploy must store the artifact itself.
