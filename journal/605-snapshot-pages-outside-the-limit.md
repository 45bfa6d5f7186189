# 605: A snapshot's pages do not count against the memory limit (open)

Found by the `leads` tester. A clone held 428 MiB with a limit of 256 MiB.

## Cause

Unmodified pages are page cache of the host's pager, which all instances of an image share.

## Fix

None. Four prototypes were built and run on real nodes with cgroup v1 and a limit of 256 MiB. A Python app builds a table of 180 MiB during its boot, and allocates 20 MiB in each request. Its variants read the table, modify it, free it, or read it beside a forked reader. Each figure is the resident MiB at the last answered request, from one run on a loaded machine.

| Prototype | Reads | Modifies | Frees | Forks |
| --- | --- | --- | --- | --- |
| None | 428 | 250 | 248 | 428 |
| Lower the cgroup's limit by the snapshot's footprint | 248 | First request fails | 68 | 247 |
| Copy all memory at the restore | 254 | 254 | 254 | First request fails |
| Every 100 ms, kill if the sum of resident sizes exceeds the limit | 248 | 249 | 248 | First request fails |
| Likewise, with the sum of `Pss_Anon` and the largest file-backed size | 348 | 249 | 248 | 268 |

The first three kill apps that are within their limit: they count a page twice if it is modified or shared by a fork, or still count it once it is freed. The fourth does not enforce the limit between samples. In the tester's case it reached 328, 308 and 268 MiB in three further runs.

Test: `TestSnapshotPagesCountAgainstTheMemoryLimit`, marked as a known bug.

## Cost

The excess is bounded by the snapshot's size.
