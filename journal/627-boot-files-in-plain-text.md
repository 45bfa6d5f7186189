# 627: Files written during boot were on every replica's disk in plain text

**Found by** the `snapshots` tester, with a signing key that an app generates.

**Cause.** A boot's files counted as confidential only if the service had a secret.

**Fix.** Everything but Python's bytecode is confidential, as in a suspension.

**Test.** `TestFilesOfABootExistOnlyInTheSandbox`.

**Cost.** Such an app's files are extracted at each wake instead of mounted.
