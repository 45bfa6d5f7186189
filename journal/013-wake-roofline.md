# The wake roofline, and each step towards it

## Problem

The first working engine answered in 2.9 ms (Go), 5.6 (Node), 16 (Node, 200 MB), 4.2
(Python) and 22 (Java) on a loaded machine. The whole wake, with routing, has 5 ms.

## Costs of the primitives

From a throw-away microbenchmark on a 32-core AMD EPYC VM with Linux 7.3, shared with
other load. Minimum and median of 31 runs.

| Operation | µs |
| --- | --- |
| `mmap`, anonymous / file | 2.7, 3.4 / 3.3, 4.3 |
| Copy on write of a page, by fault / by `MADV_POPULATE_WRITE` | 2.7, 2.9 / 1.9, 2.2 |
| Allocate a page and `pread` into it | 2.1, 2.4 |
| Map a cached file page: populate all / one in each 64 KiB | 0.38, 0.43 / 0.19, 0.21 |
| Create a thread; wake one until it runs | 26, 32; 31, 49 |
| Read 4 MiB from disk: `POSIX_FADV_WILLNEED` / 2 MiB folios | 2,445, 2,988 / 887, 1,104 |

The trap is only a quarter of a write fault; allocating the page is most of it. So
pre-faulting on one thread cannot gain much, and an eager `pread` of the written pages
is no better than populating them.

## Roofline

A restore needs one `mmap` for each mapping, in series. Faults can run on four threads.
Two wake-ups (0.1 ms) and the app's own time, as measured, remain. The floor is computed
from the minimums above.

| | Mappings | Written / read pages | App, ms | Floor, ms | Measured, ms |
| --- | --- | --- | --- | --- | --- |
| Go | 27 | 78 / 823 | 0.5 | 0.8 | 1.7 |
| Node | 116 | 206 / 2,480 | 0.8 | 1.5 | 2.7 |
| Python | 79 | 326 / 1,254 | 0.8 | 1.4 | 2.6 |
| Java | 213 | 341 / 3,623 | 1.8 | 2.8 | 5.1 |

For Node, the program starts at 0.17 ms, files exist at 0.26, the fork returns at 0.39,
memory is mapped at 1.17, and the app resumes at 1.90.

## Each change by itself

`TestX` in commit 6ac6b0e, which has a switch for each, on an idle machine. Variants
alternate wake by wake. Median of three runs of 21 wakes, in milliseconds, with CPU time in
parentheses. One cached image with an empty heap (2, 9, 10 and 32 MiB).

| Cumulative step | Go | Node | Python | Java |
| --- | --- | --- | --- | --- |
| No working set | 2.21 (2.9) | 3.79 (5.2) | 4.02 (3.9) | 7.61 (15.9) |
| Working set stored contiguously | 2.21 (2.9) | 3.60 (4.6) | 3.48 (3.5) | 6.82 (15.2) |
| Pre-fault all of it | 2.05 (2.3) | 3.87 (4.4) | 3.28 (3.3) | 7.29 (11.1) |
| Read one page in each fault-around window | 1.82 (2.1) | 3.56 (4.2) | 3.27 (3.2) | 5.92 (9.7) |
| Pre-fault on up to four threads (**final**) | 1.73 (2.4) | 2.73 (5.2) | 2.62 (4.6) | 5.10 (11.0) |

| Final, with one difference | Go | Node | Python | Java |
| --- | --- | --- | --- | --- |
| Program compiled at the wake | 3.80 | 6.02 | 5.72 | 9.83 |
| The leader creates every thread | 1.91 | 2.92 | 2.60 | 5.47 |
| Segments divided at gaps over 4 pages, not 16 | 2.03 | 3.42 | 3.74 | 5.91 |
| Segments never divided | 1.98 | 2.68 | 2.40 | 4.72 |
| Evicted | 3.12 | 5.85 | 6.57 | 10.88 |
| Evicted, with ordinary readahead in place of 2 MiB folios | 3.66 | 9.31 | 9.94 | 14.76 |

Parallel pre-faulting buys about 0.8 ms for about 1.2 ms of CPU. Eight threads were no
faster than four within the noise of the loaded machine. Undivided segments are up to
0.4 ms faster when cached, but an evicted wake would then read all of a large heap.

**A contiguous V8 heap.** V8 maps each 256 KiB page at a random address, so a 200 MB heap
had 1,068 mappings, which cannot be merged afterwards. The kernel ignores a hint that
points into an existing mapping, so the guard reserves V8's hint range while the app boots.
That leaves 143 mappings, and the wake fell from 7.46 ms (10.4) to 3.21 (5.5). The heap's
base stays random, but its pages are no longer placed independently.

**Reading while mapping.** The host waits only for the folio with the program. On the loaded
machine this won 10 of 12 alternating comparisons of evicted wakes, by a median of 0.4 ms.

## Wrong guesses and false results

- The first working set gained nothing, and made Node slower (5.9 against 5.6 ms). It was
  recorded from a cached image, so it included all that fault-around had mapped. Recording
  now evicts the image and disables readahead, which took Node's set from 5.8 to 4.4 MiB.
- Starting the app while new workers pre-faulted everything was slower than having the leader
  take a share (4.3 against 3.9 ms). Workers are now created during the mapping.
- `POSIX_FADV_RANDOM` on the image during a recording changed nothing, and was dropped.
- For a while, evicted wakes measured as fast as cached ones. `cachestat` showed that the
  eviction had done nothing after a multi-threaded instance. The benchmark now checks it.

## What remains

Node with an empty heap is 19 times as fast as exec, and the target is 20; Python is at 21.
An evicted Java wake takes 1.8 to 2.6 times as long as a cached one, and Node twice as long;
the target is 2. About half of each wake is above the floor. Untried: forking the root process
in the pool (0.15 ms), and huge pages for dense working sets (0.4 µs a page with the copy, at
the price of private memory).
