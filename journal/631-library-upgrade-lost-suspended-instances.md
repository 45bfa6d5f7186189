# 631: An upgrade of a system library lost every suspended instance

**Found by** a tester who followed the leads of others. After `libm` was replaced, a resume failed and the app's buffered writes were lost.

**Cause.** An image names system files by path, size and time. Nothing held the old inode once the process was gone.

**Fix.** The host keeps one descriptor for each version of a system file that suspended instances use. If the path has changed at a resume, it copies the old content, mounts the copy, and compiles
the restore program with that path. Such an instance is not suspended again, so it gets SIGTERM when it is next idle and its successor has the upgrade.
A file that is overwritten in place still loses the instance, as it would break a running process.

**Test.** `TestSuspendedInstanceSurvivesAnUpgradeOfItsSystemFiles`.

**Cost.** One `lstat` for each system file at a resume, and up to a sixteenth of the host's descriptors.
