# 748: The names of removed secrets filled the size limit

**Found by** a tester who followed a lead from reading the code. The eleventh update that replaced 200 secrets exceeded 128 KiB.

**Cause.** Every spec inherited the version of each secret that had ever been removed, and the limit applied to the whole message.

**Fix.** A spec keeps only its own removals, which do not count against the limit. The service's current secrets keep a removal while a retained revision has that secret.

**Test.** `TestRemovedSecretsDoNotCountAgainstSizeLimit`.

**Cost.** A stored spec can exceed 128 KiB by the names that it removes.
