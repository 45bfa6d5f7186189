# Mapped or copied restore

## Problem

Mapping memory from the image postpones its cost and needs the memory guard. Copying
pays everything at once and is correct by construction. Both are built (`plan.Mapped`
and `plan.Eager`).

## Measurements

`BenchmarkWake` and `BenchmarkChurn` at af7cdc5 on an idle 32-core AMD EPYC VM, with one
cached image. Milliseconds, median of three runs. The copied mode also compiles its
program at the wake, which adds 2 to 5 ms.

| First response | Mapped, 0 MB | Copied, 0 MB | Mapped, 200 MB | Copied, 200 MB |
| --- | --- | --- | --- | --- |
| Go | 1.9 | 3.8 | 2.0 | 133 |
| Node | 2.9 | 10.2 | 3.6 | 147 |
| Python | 3.0 | 10.3 | 3.4 | 136 |
| Java | 5.4 | 33 | 5.5 | 189 |

The worst case for mapping is a first request that rewrites half of a 200 MB heap,
collects garbage and reads everything. These times include the restore.

| | Mapped | Copied | Mapped, CPU | Copied, CPU |
| --- | --- | --- | --- | --- |
| Go | 723 | 458 | 362 | 383 |
| Node | 1,254 | 661 | 4,572 | 1,165 |
| Python | 383 | 389 | 384 | 388 |
| Java | 839 | 544 | 1,510 | 682 |

Only single-threaded Python pays the same either way. Go waits for the guard: it releases
about 1,600 separate blocks. Node's and Java's parallel collectors use two to four times
the CPU. The likely cause is the TLB shootdown when a page is read and then copied on
write; that was not profiled.

## Decision

Mapped is the default. Copying misses the 10 ms target for all but the smallest app, and
charges an instance for memory that it never touches. The worst case of mapping is paid
once for each instance, and stays within twice the time of copying. The copied mode
remains as the reference for tests.
