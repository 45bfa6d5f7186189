# 1004: An earlier build misread the checksums of artifacts

**Found by** the `preloads` tester. After a downgrade to the unreleased 2c3da80, every wake failed with `restore_failed`.

**Cause.** [891](891-repairs-and-reads-of-deployed-files.md) changed the format of the checksum files and kept their directory.

**Fix.** The directory is `checksums-v2`.

**Test.** The tester's downgrade between the two builds. There is no Go test, because it needs the unreleased build.

**Cost.** A host that ran an unreleased build keeps an unused `checksums-v1`.
