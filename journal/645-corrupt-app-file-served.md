# 645: A host served a corrupt app file until the scrub repaired it

**Found by** a tester who reproduced the limits that the journal had recorded. After one bit of an extracted file was changed, the app served it with status 200 for 12 s.

**Cause.** Instances read the extracted artifact directly, and nothing verified a read.

**Fix.** The lowest layer of `/app` is a FUSE file system in the host. Each block of 16 KiB, attribute, link target and listing is compared with a checksum from the extraction. A mismatch starts the
existing repair, and the read is repeated or fails with `EIO`. The kernel caches the verified results.

| Option | Verdict |
| --- | --- |
| fs-verity | Not in the tested kernel |
| Verify at each wake | Protects no running instance |
| Verify a read against the manifest | A blob has up to 4 MiB from many files, and a wake would have to parse the manifest |
| Mount in the host's namespace | Would outlive a crash. A detached mount does not, but cloning it needs Linux 6.15 |

Two scenario tests passed their restore fault as an extended attribute of an extracted file, which instances no longer see. They now use a file in the sandboxes' root.
The benchmarks' eviction missed the pages of the FUSE mount, so a wake "from disk" at first looked as fast as a cached one.

**Open:** hosts without Linux 6.15 or `/dev/fuse`, and the Python bytecode of a boot, have only the scrub.

**Test.** `TestRunningInstanceNeverReadsACorruptFile`, `TestReadRepairsOrFails`, `TestInstanceSeesItsFilesThroughTheArtifactReader`.

**Cost.** `cirrus-bench wake --runtimes go,node,python --heap-mb 0 --wakes 40 --images cached,all-evicted` on an idle 32-vCPU VM with Linux 6.18; p50 in ms, median and range of three runs:

| App | Before | After |
| --- | --- | --- |
| Go, cached | 5.0 (4.9–5.9) | 6.0 (5.5–6.0) |
| Go, all evicted | 7.4 (6.5–7.7) | 8.8 (8.2–9.4) |
| Node, all evicted | 8.8 (8.4–9.5) | 8.0 (7.7–8.2) |
| Python, all evicted | 7.7 (7.1–7.9) | 7.3 (7.3–7.4) |

[655](655-costs-of-the-artifact-file-system.md) has further costs. The first use of each file on a host takes two round trips to the host process, whose CPU time is not charged to the app. In one run at a load average near 300, a first read of 60,000 small files took
38 s against 2.4 s, a second read 1.4 s against 1.3 s, and their deploy 33 s against 29 s. A read file can be in the page cache twice.
