# 639: After an upgrade of a system package, clones mixed old and new code

**Found by** a tester who followed the leads of others. Every wake of a Python app failed with `ImportError`.

**Cause.** A restore checked only mapped files, and an interpreter reads its modules.

**Fix.** The deploy records the system source files whose paths are in the app's memory. A host verifies them when it opens the snapshot, and at a wake if one of their directories has changed.
Rebuilding after any change under `/usr` was rejected: each unrelated update would boot every app.

**Test.** `TestUpgradeOfALoadedSystemModuleInvalidatesTheSnapshot`.

**Cost.** One `stat` for each such directory at a wake. Hosts whose copies of those files have different modification times each boot the app, as for mapped files.
