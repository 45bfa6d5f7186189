# 1005: A canary revived a secret that the first release had removed

**Found by** the `restarts` tester. Nine previews had inherited a secret before its removal, and their base was pruned. After the upgrade, a canary of one brought the secret into every later revision.

**Cause.** [970](970-promotion-lost-a-secret-of-the-first-release.md) compared a revision only with retained entries of the rollback stack.

**Fix.** Without such an entry, a ciphertext that two earlier revisions share proves that a primary revision had it.

**Test.** `TestRemovalOfFirstReleaseIsFoundWithoutItsBase`.

**Cost.** If only one such preview is retained, it looks like a preview that set the secret, and its promotion applies it.
