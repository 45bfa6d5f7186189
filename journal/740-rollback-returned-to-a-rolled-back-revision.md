# 740: A rollback returned to a revision that had been rolled back

**Found by** the `deploys` tester. After `traffic r2=90 r3=10`, one rollback went to r2, and the next gave all traffic to r3.

**Cause.** A rollback removed only the primary revision from the rollback stack, and only if it was newer than the target. r3 had entered the stack when it stopped being primary.
By the second condition, `traffic r1=100` and two rollbacks also returned to r1.

**Fix.** A rollback removes every revision that had traffic. One that names a newer revision keeps the older ones, so that it can be undone.

**Test.** `TestRollbackSkipsRevisionsThatWereRolledBack`.

**Cost.** None. Stacks that an earlier release stored are not corrected.
