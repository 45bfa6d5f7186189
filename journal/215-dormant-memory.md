# 215: A dormant service with its own image

It cost 2.2 KB of each replica's heap, against 708 bytes with a shared image and a target of 1 KB.

## Options

| Option | Assessment |
| --- | --- |
| Keep only "verified", and read the header, summary and manifest at the wake | Not built. They are at both ends of the file, so an evicted wake would wait for more serial reads |
| Serialize the driver's handle while it is unused | Not built. As small as the next option, but one more encoding |
| Keep a compact handle | Chosen |

## Changes

Sizes are those of the allocations; the changes were measured in groups, not one by one.

| Part | Now | Bytes |
| --- | --- | --- |
| Image | Clocks, three positions, hashes of the header and the file's version, a shared listener. No path, no header | 48 |
| Driver's snapshot | A shared manifest. Only a snapshot with a boot layer counts its instances (32 more) | 24 |
| Store | An entry under a 16-byte key. The handle, with key and path, exists only while it is used | 48 and a map slot |
| Catalog revision | Two binary hashes. Interning them cost far more than it saved, unless the image was shared | 80, from 24 |
| Idle sandbox | No buffer while it waits for a DNS query | 30 less per service |
| Escrow | Accounts do not repeat the service's key; a narrower counter | 37 less |

| Bytes per service and replica, after one wake each | Shared image | Own image |
| --- | --- | --- |
| Before (the earlier benchmark, without wakes) | 708 | 2,200 to 2,300 |
| `e5ddf58`: without the escrow's change, and a 64-byte image | 770, 780, 768 | 1,025, 1,001, 952 |
| `9f51ac4` | 735, 745, 734 | 938, 913, 935 |

An idle Go wake took 3.66, 3.73 and 3.65 ms before, and 3.95, 3.63 and 3.65 with `e5ddf58` and [216](216-wakes-on-a-busy-core.md).
On a busy core, `e5ddf58` alone had a median of 6.7 ms against 6.4, in six runs whose medians ranged from 5.2 to 7.5.

## The benchmark was wrong

The first result after the change was 1,296 bytes. A heap profile showed that three hash tables with 13,000 entries were
doubling while the 600 measured services were added, which charged those 600 bytes each in place of 150. The earlier benchmark
had the same flaw, so its 2.2 KB may be overstated. It now doubles the number of services, with tables of average load.
Right after its tables have doubled, a host needs about 70 bytes more (computed), which is at the target.

A wake added 28 bytes in one run, which is within the noise. Each further retained revision costs 112 bytes,
and about 160 more while its snapshot is verified (computed). Goroutine stacks and kernel memory of the sandbox pool are not counted.
