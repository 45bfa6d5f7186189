# 452: What misses cost

The method is that of [450](450-cost-of-one-wake.md).

## Problem

The slowest resumes are a route's first use, with 75 to 200 misses. One takes 0.15 ms on a quiet machine and up to 0.45 ms on the VM, and most of that is two
thread wake-ups. A prefetched page costs twice the CPU time of a preloaded one or more, because each run of absent pages is a FUSE request that wakes another thread.

## During the wake

Clones without a learned set, on the one route that their warm-up omitted. Means of 12 interleaved wakes, in ms. Equal variants differ by about 10%.

| Policy | Express | Misses | Django | Misses |
| --- | --- | --- | --- | --- |
| A region's eighth miss decodes it | 119 | 386 | 112 | 351 |
| Its second | 101 | 176 | 100 | 202 |
| Its first | 79 | 100 | 84 | 129 |
| Its first, and the sixth miss reads the file into the page cache | 65 | 100 | 79 | 129 |
| Its first, and that read goes to huge pages with `O_DIRECT` (2c44da4) | 60 | 100 | 82 | 129 |
| The last row, with a window that grows to 1 MiB | 51 | 43 | 68 | 50 |

The pager now decodes at the first miss. After 20 misses it reads the file into the page cache and widens the window. That count keeps ordinary resumes, with 5 to 10 misses,
from paying for it. This combination was not compared with the rows above in one run.

**A wrong guess:** I first removed the read of the whole file, and rejected the window, because neither changed the median resume. Only a benchmark of unseen routes showed their gain.

A clone extended its set only if it missed 6 pages for each earlier extension, so Java repeated 3 to 9 misses in every wake. The threshold is now 4 plus half the square of that count. Its gain was not measured alone.

## After the wake

The window grew from the 16th miss on. The next three requests usually miss more than that, and then loaded 9 to 20 MB. It now grows from the 96th.
With 64, Django's next three requests loaded 3 MB instead of 9 after a resume and 5 instead of 16 in a clone, and the host used 13 and 28 ms less CPU time. A full collection pays up to 80 more misses; that was not compared on one image.

## Rejected

| Option | Result |
| --- | --- |
| Two FUSE readers instead of up to 17, in a patched copy of go-fuse | 10 to 40% less host CPU time on an unseen route, and the same latency, in two noisy pairs of runs. One reader was slower. It needs a server loop of our own, which must add readers when a read blocks: see [454](454-fuse-readers.md) |
| Prefetching with `FUSE_NOTIFY_STORE` | Not built: it can block unkillably once the app runs ([361](361-pager-failures.md)) |
| Reading the region only after the reply | No difference |
