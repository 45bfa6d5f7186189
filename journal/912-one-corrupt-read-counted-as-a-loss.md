# 912: One corrupt read from the bucket counted as a loss

**Found by** the `runbook` tester, from reading the code.

**Cause.** An object that failed its verification once was reported as absent. Since entry 761 a backup repeats each artifact once, which covers only one bad read in it. A host's download got `not_found`, which hosts do not repeat on another controller.

**Fix.** Every verified read of the bucket is repeated once before the object counts as corrupt.

**Test.** `TestOneCorruptReadIsNoLoss`.

**Cost.** A corrupt object is downloaded twice.
