# 1023: A deploy revived a secret that a promoted preview of the first release removed

**Found by** the `closing` tester. The first release had deployed r1 with a secret, and r2 with `--unset-env SECRET --no-traffic`. After the upgrade and the promotion of r2, the next deploy had the secret again, without a warning. The last release has the bug too. A promotion before the upgrade avoids it.

**Cause.** `putCurrentSecrets` searched for removals in the record from before the promotion, in which r2 was not yet a primary revision. It then stored the secret of r1, and a stored version takes precedence over a removal that is found later.

**Fix.** The bug was first listed as a known issue: the first release stored no base revision, and a wrong guess drops a secret, as in [970](970-promotion-lost-a-secret-of-the-first-release.md). A revision that gets traffic now applies the removals that hold for every possible base, with the lowest version that they can have. That requires that the base is retained, and that the oldest retained revision has the secret.

Two alternatives were rejected without an implementation. Taking the base from the rollback stack drops a secret when two previews are promoted in order. A spec's store revision would show that its deploy was the service's last change, but the packing of specs erases it.

**Regression.** The `reuse` tester showed that a rollback then dropped a secret whose removal an earlier rollback of the first release had undone. A rollback to an older revision now applies no such removal (`TestRollbackAppliesRemovalOfFirstReleaseOnlyForward`). `cirrus traffic` does, since that history equals a preview before a hotfix.

**Still open.** The removal is lost if a retained revision predates the secret, or if an older revision is pruned and the preview is not the last one.

**Test.** `TestPromotionAppliesRemovalOfFirstRelease`. `TestPromotionAppliesRemovalOfSecretThatAnOlderRevisionLacks` is marked as a known bug.

**Cost.** No additional read.
