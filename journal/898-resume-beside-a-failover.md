# 898: A resumed instance without a request kept its lock from a replica

**Found by** the `audit` tester. After a pause of the home for 0.5 s, the request waited 30 s for the replica's boot.

**Cause.** The home resumed the instance for a request that the router had already moved. Start notices stopped only suspended instances.

**Fix.** A notice also stops a resumed instance that has had no lease, or only leases that were aborted before delivery. The first version missed those, which a reading of the code found.

**Tests.** `TestRemoteStartStopsOnlyAnUnusedResume`, `TestRemoteStartStopsAResumeWhoseLeaseWasNotDelivered`.

**Cost.** None. The same rule stops an unused clone that has run overdue timers.
