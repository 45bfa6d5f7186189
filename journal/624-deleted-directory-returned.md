# 624: The files of a deleted directory returned

**Found by** the `suspension` tester. An app purged its deployed cache, recreated the directory in the next wake, and served the old files in the third.

**Cause.** A `mkdir` above a whiteout in a lower layer is not opaque. The next merge replaced the whiteout with that directory.

**Fix.** That of [623](623-deleted-files-listed-after-a-resume.md): the whiteout stays in the upper directory.

**Test.** `TestAppDirectoryBehavesTheSameAfterEachRestore`.

**Cost.** See 623.
