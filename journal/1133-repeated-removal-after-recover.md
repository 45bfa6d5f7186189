# 1133: A removal could not be repeated after `cirrus recover`

**Found by** reading the code of [1063](1063-repeated-removal-after-restore.md), and then reproduced: the removal of an unknown name answered `not_found`. A survivor that lagged may have missed both a node's join and its removal.

**Cause.** Only `cirrus restore` stored the time from which such names are revoked.

**Fix.** `cirrus recover` stores it too.

**Test.** `TestRemovalOfANodeThatTheSurvivorNeverSawCanBeRepeated`.

**Cost.** As after a restore, the removal of a mistyped name succeeds with a warning, and `cirrus logs` asks every earlier host until those logs expire.
