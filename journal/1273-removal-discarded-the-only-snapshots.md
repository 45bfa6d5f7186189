# 1273: A removal discarded the only snapshots

**Found by** the `procedures` tester. Four apps woke from their snapshots, but could no longer boot. After their host was replaced by one of another compatibility class, all answered 503 `restore_failed`.

**Cause.** A joining replica confirms a shard although an app has failed to boot, and the removal took that for a copy.

**Fix.** Before it stores the request, the controller asks the replicas for their failed rebuilds. It refuses the removal if only the removed host can start a service.

**Rejected.** Keeping the replica joining: an app that holds a lock boots only after its home has moved, and one abandoned app would block its whole shard.

**Tests.** `TestRemovalKeepsTheOnlyHostThatCanStartAService`, `TestFailedRebuildIsListedUntilTheSnapshotExists`.

**Cost.** Such a removal needs a drain first, also for an awake app that holds a lock. The check needs one reported failure: it misses successors that run an earlier release, do not answer within 2 s, or have just restarted and not yet tried the app. [1521](1521-removal-trusted-a-silent-successor.md) fixes the last two.
