# 1521: A removal trusted a successor that had not answered

**Found by** reading the fix of [1273](1273-removal-discarded-the-only-snapshots.md). `cirrus node remove` removed the only host that could start a service.

**Cause.** The check refused only on a reported failure. A successor that did not answer reported none, and neither did one that had restarted and not yet tried the app. If the removed host did not answer, it counted as unable to start the service.

**Fix.** The removal waits until, for each shard of which the host has a copy, one successor with a copy has answered. A host answers only once it has tried all its services. The removed host counts as able unless it reports a failure.

**Open.** A successor of an earlier release cannot answer, and still counts as able: `TestRemovalIsRefusedIfAllSuccessorsRunAnEarlierRelease`. Waiting for it was rejected, because no host could then be removed at the start of a rolling upgrade without a drain.

**Tests.** `TestRemovalIsRefusedIfNoSuccessorAnswers`, `TestRemovalIsRefusedAfterARestartOfTheFailingSuccessor`, `TestRemovalKeepsTheOnlyHostThatCanStartAService`.

**Cost.** A removal can wait up to 10 minutes before it begins, if all successors of a shard are unreachable or still preparing snapshots.
