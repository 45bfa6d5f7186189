# 1610: A failed write left an empty backup key file

**Found by** the `operations` tester. The first `cirrus backup` ran while the key file's disk was full. Every later backup refused the empty file, which the manual tells the operator never to lose.

**Cause.** `CreateKeyFile` kept the file that it had created when the write failed.

**Fix.** It removes that file. A temporary file with a hard link would also cover a crash during the write, but fails on filesystems without links, such as FAT on removable media. After such a crash the error names the file, and no backup has used it.

**Test.** `TestFailedWriteLeavesNoKeyFile`, which also checks that an existing key stays.

**Cost.** None.
