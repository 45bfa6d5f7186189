# 364: Why a resume was slower than a clone

## Method

`TestLab`, in commit 0fcb6bb, which also has most rejected switches.
It boots an app of `bench/realapps` with a database, and suspends it 22 times, first before any request. Each wake has four requests to one of five
routes. There is one image per app; images are evicted, the app's files are cached. The load average was 90 to 600 on 32 cores,
so **counts are reliable, CPU times vary by 20%, and latencies are useless**. Most variants ran once.

## Causes

| | Express | FastAPI | Django | Java | Next.js |
| --- | --- | --- | --- | --- | --- |
| Accessed by a typical wake, with no working set and no prefetch, MB | 5 | 6-9 | 6 | 10 | 15 |
| Loaded by the second resume, MB | 14 | 32 | 31 | 34 | 35 |
| By the 13th | 12 | 22 | 20 | 31 | 32 |

1. The first resume had 400 to 900 serial misses, and these prefetched most of the heap.
2. All of that entered the working set. A page left only if it was not mapped, and fault-around maps 16 pages for each read.
3. An unmapped page left with probability 1/4. FastAPI's database route missed about 100 pages whenever another route came before it.
4. Python's bytecode was decrypted and extracted before each resume could start.

## Each change

| Change | Before | After |
| --- | --- | --- |
| The first image has all of the first worker in its Hot tier: misses | 392, 808, 871, 781, 784 | 0, 0, 15, 0, 12 |
| The same: CPU of host and app in the first resume, ms | 106, 231, 194, 359, 405 | 46, 84, 72, 217, 313 |
| CPython keeps only written pages after that resume: MB of the fifth | FastAPI 27, Django 22 | 15, 12 |
| The same: host CPU of later wakes, ms | 64, 66 | 52, 57 |
| **Its cost**: misses of the second and third resumes | FastAPI 18, 112; Django 84, 23 | 354, 292; 438, 31 |
| A page that was missed leaves with probability 1/32: FastAPI's mean misses | 58 | 43; no change for the others |
| Generations share bytecode on the disk: Django's time in `Resume` beyond the load, ms | 31 | 4-8 |

All changes together, in three pairs of simultaneous runs. Cells are the mean CPU time of host and app until the first response, in ms.

| Resume | Express | FastAPI | Django | Java | Next.js |
| --- | --- | --- | --- | --- | --- |
| First | 79 → 48 | 188 → 75 | 170 → 80 | 310 → 246 | 402 → 160 |
| Second | 45 → 39 | 63 → 71 | 104 → 124 | 136 → 132 | 226 → 216 |
| Third | 42 → 53 | 86 → 99 | 81 → 62 | 79 → 102 | 105 → 123 |
| 4th to 12th | 44 → 48 | 83 → 66 | 79 → 56 | 115 → 120 | 109 → 118 |

Later wakes of Express, Java and Next.js gained nothing, and may have lost 4-9%. They still load two to three times what they access.

## Rejected

| Option | Result |
| --- | --- |
| No prefetch in the first resume, for an exact set | 1,200 to 4,800 misses. Java's set stays at 28 MB, since a first request accesses many pages only once |
| Keep only written pages for every runtime | Express 15 → 9 MB for 330 misses; Java 33 → 30 MB for 580 |
| Select that by the ratio of unwritten to written pages | One threshold included Express and Go, the next excluded Python |
| Evict every page that was never missed, once it is not written | The smallest sets (7, 11, 12, 19, 22 MB), but Java and Next.js average 180-200 misses over 20 wakes |
| Adapt the eviction rate to 32 misses per wake | Ordinary misses use that budget: Java stays at 34 MB |
| Prefetch at a region's first or second miss after 48 misses | Up to 60% fewer misses on an unseen route, but up to 6 MB more in the set |
| Scale the prefetch threshold by a region's absent pages | Up to 15% fewer misses; not measured for clones |

## Open

The kernel offers no exact record of reads here. Registering the image with `userfaultfd` in write-protect mode should turn fault-around off
and give one, but would expose that system call in the sandbox. Not tried.

What remains in the tail is work of the app: a route's first use (Java: 400 misses and 150 ms of its own CPU), and one wake in 22 of Django
that accesses 33 MB, probably a full collection.
