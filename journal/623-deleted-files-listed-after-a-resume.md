# 623: Directories listed deleted files after a resume

**Found by** the `suspension` tester. A spool directory listed a file that an earlier wake had deleted, and opening it failed.

**Cause.** A suspension merged the instance's upper directory into one lower layer. The whiteout stayed, although no layer below had the name, and overlayfs hides whiteouts only in merged directories.

**Fix.** The upper directory is saved alone and restored as the upper directory, above the same layers. No merge rule remains to get wrong, and the documented `EXDEV` is gone.
A root host extracts with the sandbox's filesystem user ID, since the scratch tmpfs accepts no other. Python's bytecode, which has no whiteouts, is still merged and shared on the disk.

**Test.** `TestAppDirectoryBehavesTheSameAfterEachRestore`.

**Cost.** Each clone extracts its own copy of the boot's files. That memory is charged to the host's cgroup, as before, and counts toward the sandbox's 256 MiB.
