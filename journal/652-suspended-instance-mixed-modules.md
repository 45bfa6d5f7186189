# 652: A suspended instance mixed old and new system modules

**Found by** the `sleepers` tester. After a package upgrade it answered 500 at every wake.

**Cause.** [639](639-clones-mixed-old-and-new-modules.md) covered only the snapshot of a deploy.

**Fix.** Each instance keeps the version of the directories from which the deploy's boot loaded system sources. After a change it is not suspended, and a wake stops it and starts another.

**Test.** `TestUpgradeOfALoadedSystemModuleEndsASuspendedInstance`.

**Cost.** One `stat` for each such directory at a boot, suspension and resume, and one pass over the first boot's memory. Any change in those directories ends the suspension.
