# 605: A snapshot's pages do not count against the memory limit (open)

Found by the `leads` tester. A clone held 428 MiB with a limit of 256 MiB.

## Cause

Unmodified pages are page cache of the host's pager, which all instances of an image share.

## Fix

None. Two options were considered and not built. Lowering the limit by the image's size counts each modified page twice, and would kill the app of [597](597-mremap-doubled-memory.md) again. Raising the limit as pages are modified needs a notification before the kernel kills, in both cgroup versions, and makes an app's survival depend on the host's reaction time.

Test: `TestSnapshotPagesCountAgainstTheMemoryLimit`, marked as a known bug.

## Cost

The excess is bounded by the snapshot's size.
