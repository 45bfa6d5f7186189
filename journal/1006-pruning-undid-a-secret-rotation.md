# 1006: Pruning let a rollback undo a secret's rotation

**Found by** the `restarts` tester, after an upgrade from the first release.

**Cause.** [970](970-promotion-lost-a-secret-of-the-first-release.md) derives a secret's version from the lowest retained revision with its ciphertext. Pruning raised the old value's version above the rotation's.

**Fix.** A deploy that prunes such a revision stores the version in the next spec with that ciphertext.

**Test.** `TestPruningKeepsSecretVersionsOfFirstRelease`.

**Cost.** A deploy that prunes reads the retained specs once more. What the first release had already pruned stays unknown.
