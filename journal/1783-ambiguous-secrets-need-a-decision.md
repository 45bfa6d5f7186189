# 1783: An ambiguous secret needs its user's decision

**Problem.** The first release stored neither removals of secrets nor a revision's base. Entries [747](747-rollback-revived-a-removed-secret.md), [970](970-promotion-lost-a-secret-of-the-first-release.md) and [1023](1023-promoted-preview-revives-a-removed-secret.md) each added an inference, and a deploy could still revive a removed secret or drop a preview's.

**Why no inference is right.** Take r1 without a secret, r2 and r3 with it, and r4 without. Either r4 removed it, or r4 was deployed after a rollback to r1. Both histories store the same records.

| Option | Verdict |
| --- | --- |
| A further heuristic | Wrong for one of the two histories |
| Delete every inference, and fail any deploy of a service whose old revisions disagree | Correct, but it also stops every service that ever added a secret, and those whose removal is certain. Not built |
| **Keep the one inference that holds for every history; otherwise fail a deploy that would inherit the secret** | Two guessing functions are deleted |

A secret is in doubt if a first-release revision that has served lacks it and is not provably older than its value. The doubt is stored with the service's current secrets, so it outlives the pruning of that revision. Setting or removing the secret gives it a newer version, which ends the doubt.

**Cost.** Some histories that a guess resolved now need one flag in one deploy. A rollback in such a history restores the old revision's secrets as always, but does not warn that one may have been removed.

**Tests.** `TestPossibleRemovalOfFirstReleaseNeedsOneDecision`, `TestPromotionRevivesNoSecretThatAnOlderRevisionLacks`, `TestSecretThatTheFirstReleaseAddedNeedsNoDecision`.
