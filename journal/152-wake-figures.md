# Wake figures, and images that are not cached

`cirrus-bench wake` at `7a02313` and `7bf8ee8`, alternately, on an idle 32-vCPU AMD EPYC VM. Medians of 11 to 13 wakes, in
milliseconds, with default settings. The second commit has [150](150-default-warm-up.md) and [151](151-wake-timeline.md),
and also other changes to the host and the sandbox pool.

| App, heap MB | Before | After | Evicted | Cold exec | 50 warm-up requests |
| --- | --- | --- | --- | --- | --- |
| Go 0 | 3.6 / 3.4 / 3.6 | 3.4 / 3.5 / 3.4 | 3.9 / 4.1 / 4.4 | 4.4 / 7.3 / 5.7 | 3.8 / 3.6 / 3.6 |
| Go 200 | 3.8 / 4.0 / 3.9 | 3.6 / 3.9 / 3.7 | 4.2 / 4.4 / 4.9 | 597 / 617 / 597 | |
| Node 0 | 25 / 30 / 26 | 5.6 / 5.6 / 6.5 | 7.5 / 7.6 / 8.7 | 38 / 40 / 49 | 5.0 / 5.4 / 5.6 |
| Node 200 | 28 / 25 / 24 | 6.1 / 6.0 / 6.9 | 8.7 / 8.5 / 9.7 | 250 / 253 / 304 | |
| Python 0 | 5.2 / 4.8 / 5.3 | 4.7 / 4.6 / 4.8 | 6.8 / 6.4 / 7.5 | 58 / 65 / 61 | 4.7 / 4.9 / 5.1 |
| Python 200 | 5.2 / 5.9 / 6.5 | 5.1 / 4.6 / 5.3 | 16.4 / 17.4 / 17.2 | 183 / 190 / 186 | |
| Java 0 | 71 / 75 / 80 | 8.0 / 7.5 / 8.4 | 13.2 / 12.8 / 13.3 | 182 / 211 / 212 | 7.2 / 8.3 / 8.4 |
| Java 200 | 68 / 76 / 76 | 7.0 / 8.2 / 8.0 | 11.4 / 12.0 / 12.3 | 352 / 366 / 410 | |

- Go gained about 1 ms on the loaded machine, and nothing beyond the noise here. Wake-ups and shootdowns across CPUs are
  probably cheaper when the CPUs are idle.
- Node and Python with no heap cannot reach 20 times cold exec by a faster engine alone. That is 2.0 and 3.1 ms, and a
  routed request to an awake Go app already takes 1.36 / 1.37 / 1.21. Directly it takes 0.62 / 0.72 / 0.70.
- An image that is not on the host is downloaded, stored and verified whole: 11 to 13 ms for Go, 197 to 202 for Java, and 879 to
  1,057 with a 200 MB heap. Restoring from the working set while the rest arrives would need checksums for each block. It was not built.

## Faults outside the working set

Python with a 200 MB heap spent 11 ms after its evicted restore. The disk's `read_ahead_kb` is 8,192, and one fault outside
the working set reads that window in small pages. Contiguous image ranges of 2 MiB or more now have `MADV_HUGEPAGE`. On the loaded
machine, with three deploys each:

| Evicted wake | Before | After |
| --- | --- | --- |
| Python 200 (cached: 8.0 and 8.7) | 36.6 / 35.3 / 36.5 | 20.6 / 19.8 / 19.5 |
| Java 200 (cached: 11.6 and 11.2) | 22.6 / 20.6 / 21.0 | 22.9 / 21.6 / 23.8 |

Java's loss did not repeat on the idle machine (`dfe3686` and `c938eb3`, alternately):

| Heap of 200 MB | Evicted, before | Evicted, after | Cached, before | Cached, after |
| --- | --- | --- | --- | --- |
| Node | 9.6 / 9.9 / 8.5 | 8.6 / 9.2 / 10.0 | 7.0 / 7.9 / 7.0 | 6.5 / 7.3 / 7.2 |
| Python | 17.3 / 17.3 / 18.0 | 9.6 / 10.5 / 10.7 | 5.7 / 5.5 / 5.1 | 5.2 / 5.5 / 6.0 |
| Java | 14.8 / 14.4 / 14.1 | 11.7 / 12.6 / 13.7 | 8.4 / 8.3 / 8.4 | 7.6 / 7.8 / 8.9 |

`MADV_RANDOM` would save the second folio of each fault, but the kernel ignores accesses through such a mapping when it chooses
pages to evict, so it was not tried.

One run deployed 24 apps at once, most with 200 MB. Their cached wakes were about 3 ms slower, and evicted ones took 66 to 87 ms
(27 to 66 with this change). The recordings had probably reached their 2 s timeout on the busy disk. That was not confirmed.
