# 628: Decrypted files stayed in memory after a host died

**Found by** the `snapshots` tester: 100 MiB and a password remained in `/dev/shm`.

**Cause.** Confidential layers were extracted to the machine's `/dev/shm`, and only the host's own code removed them.

**Fix.** Since [623](623-deleted-files-listed-after-a-resume.md) they are in the sandbox's tmpfs, which the kernel frees with its processes. The directory in `/dev/shm` is gone.

**Test.** `TestFilesOfABootExistOnlyInTheSandbox`.

**Cost.** Concurrent clones no longer share one copy.
