# 642: A host with a full disk did not start

**Found by** a tester who followed the leads of others. Its stored revisions stopped serving.

**Cause.** A stop deletes scratch directories, another writer took their blocks, and the start could not recreate them.

**Fix.** The driver keeps a reserve file, which it deletes for the duration of its start.

**Test.** `TestDriverStartsAndRestoresOnAFullDisk`.

**Cost.** 1 MiB of disk space.
