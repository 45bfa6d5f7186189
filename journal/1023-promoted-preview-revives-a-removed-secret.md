# 1023: A deploy revives a secret that a promoted preview of the first release removed

**Found by** the `closing` tester. The first release had deployed r1 with a secret, and r2 with `--unset-env SECRET --no-traffic`. After the upgrade and the promotion of r2, the next deploy had the secret again, without a warning. The last release has the bug too. A promotion before the upgrade avoids it.

**Cause.** `putCurrentSecrets` searches for removals in the record from before the promotion, in which r2 is not yet a primary revision. It then stores the secret of r1, and a stored version takes precedence over a removal that is found later.

**Open.** No fix was attempted. One would include the revisions that gain traffic in the search, and let a removal with a higher version replace the stored secret. It needs the preview's base revision, which the first release did not store, and a wrong guess drops a secret, as in [970](970-promotion-lost-a-secret-of-the-first-release.md).

**Test.** `TestPromotionAppliesRemovalOfFirstRelease`, marked as a known bug.
