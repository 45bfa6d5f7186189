# 747: A rollback revived a secret that the first release had removed

**Found by** the `operator` tester. After an upgrade and a rollback, every later revision had the removed secret, without a warning.

**Cause.** The first release recorded no removals, so the old revision's secret had the highest version.

**Fix.** Each change of traffic derives the removals from the retained specs of the first release: a name that one has, and that both the next one and the primary revision lack.

**Test.** `TestRollbackKeepsRemovalOfFirstRelease`.

**Cost.** A deploy or change of traffic reads all retained specs. The secret of a superseded preview also counted as removed, until [970](970-promotion-lost-a-secret-of-the-first-release.md).
