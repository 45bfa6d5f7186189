# 363: Misses

## Problem

An exact working set moves the cost to the next requests. A miss takes about 150 µs on this VM: two thread wake-ups and a disk read. Django's second worker
and its first full collection miss over 1,000 pages. The method is that of journal 362.

## The slowest of the next 200 requests

Median of three or four wakes, in ms, on 4 cores.

| Policy | Express | FastAPI | Django | Java | Next.js |
| --- | --- | --- | --- | --- | --- |
| The image is in memory | 7 | 5 | 6 | 6 | 35 |
| The second miss in 128 KiB decodes that region | 23 | 14 | 106-174 | 10 | 36-47 |
| Also read the whole file, still encrypted, after 24 misses | 13 | 13 | 74 | 8 | 35 |
| Instead, double the window after each 8 misses | 11 | 11 | 58 | 7 | 50 |
| **Both** | 9 | 11 | 54 | 10 | 40 |
| Both, doubling after each 24 | 11 | 12 | 48 | 5 | 33 |
| Decode the whole image in order, at 1 MB per ms | 23 | 16 | 302 | 8 | 38 |

The last row was my first guess. Real misses queue behind its requests in `/dev/fuse`. The doubling interval hardly
matters, so it is 16, and the window ends at 1 MiB. Django still misses the target of 20 ms above the floor: its collection needs 60 MB,
which is 90 ms of CPU. Preloading all that the warm-up used gave 4 ms there, but a wake of 28 ms instead of 9.

## An unseen route

With a warm-up of one route and a first wake on another, the first byte took 26 ms for Express, 24 for FastAPI, 47 for Django,
10 for Go, 134-166 for Java and 290-313 for Next.js. The last two load classes or modules; Next.js takes about 95 ms for that route after
its pages are learned. Decoding a region at its third miss instead of its eighth gave 94 and 207 ms, but added 3-4 MB to each learned set, and so 1-4 ms to
every later wake. The pager therefore lowers the threshold only after 256 misses.
