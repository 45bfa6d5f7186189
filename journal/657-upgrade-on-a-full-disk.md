# 657: An upgrade and a full disk lose a suspended instance

**Found by** the `sleepers` tester. An acknowledged event was never written.

**Cause.** The old version of a library ([631](631-library-upgrade-lost-suspended-instances.md)) is copied to the data directory only at the resume.

**Fix.** See [894](894-upgrade-on-a-full-disk.md).
