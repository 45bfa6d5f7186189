# 920: A host that was upgraded on a full disk did not start

**Found by** the `maintenance` tester. Each start failed with `no space left on device`.

**Cause.** A data directory of an earlier release lacks the reserve of entry 642. Its snapshots are obsolete, but were deleted only after the driver had started.

**Fix.** If the driver's start runs out of space, the host deletes the snapshots of other compatibility classes and repeats it. It does not delete them before every start, since a host that fails for another reason may go back to its earlier release.

**Test.** `TestHostIsUpgradedOnAFullDisk`.

**Cost.** None. A full disk without obsolete snapshots still needs free space for the upgrade.
