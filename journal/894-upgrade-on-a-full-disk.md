# 894: An upgrade and a full disk lost a suspended instance

It was open since [657](657-upgrade-on-a-full-disk.md), which the `sleepers` tester found.

**Cause.** The old version of a library could be copied only to the data directory.

**Fix.** If that copy fails, the host copies the replaced files to a read-only tmpfs of the sandbox.

**Test.** `TestSuspendedInstanceSurvivesAnUpgradeOnAFullDisk`.

**Cost.** On a full disk, each such instance holds its own copies in memory until it stops.
