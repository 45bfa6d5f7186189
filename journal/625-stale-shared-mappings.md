# 625: A shared mapping in /app missed later writes

**Found by** the `suspension` and `snapshots` testers, for a resume and for a clone.

**Cause.** A restore put the app's own files in a lower layer. The first write copied the file up, and overlayfs leaves existing mappings on the lower file.

**Fix.** That of [623](623-deleted-files-listed-after-a-resume.md), for clones too. Copying up only the mapped files would have missed a mapping made after the restore.

**Test.** `TestAppDirectoryBehavesTheSameAfterEachRestore`.

**Cost.** See 623.
