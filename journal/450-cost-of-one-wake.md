# 450: The cost of one wake

## Method

`TestLab` and all rejected switches are in the commits 5f1e03f, 299fda2, 017d59f and 2c44da4. It uses the real driver without a router,
on four cores of an eight-core VM whose other four ran another such test. Apps are those of `bench/realapps`, with a secret and no database. Each variant has one image. Images
and the app's larger files are evicted, and runtimes are cached. Variants alternate wake by wake, after 12 earlier wakes. Overhead is the first byte, minus the fastest of
three more requests. Two builds of one app differ by 1 to 3 ms, and the VM's speed varied by a quarter from minute to minute.

## The roofline

CPU time per page of a FastAPI clone, from a profile at 1 kHz on a shared machine. At 3 kHz, `perf` itself added about half to a wake.

| Step | µs |
| --- | --- |
| Disk read; AES-GCM; LZ4 | 0.5; 0.7; 1.7 |
| Insertion into the page cache, with allocation and zeroing | 3.3 |
| Its system call, for runs of about two pages | 1.3 |
| Copying a written page | 5 |

No function dominates these steps. With 1,100 to 3,700 accessed pages, that alone is 10 to 33 ms of CPU time before the app runs.
**So warmed-up clones were already near what this design allows, and only Java's became clearly faster.** Resumes had three further costs: pages that they did not need, misses, and prefetching
after the response. See [451](451-tracking-accesses.md), [452](452-cost-of-misses.md) and [453](453-java-timer-task.md).

## All changes together

1160679 → 70a30bc, which also has that day's changes to checkpoints and to the Java agent. Three pairs of simultaneous runs, which swapped their cores, with 20 wakes per cell and run.
Overheads are the median of the runs' medians, and their range. CPU time is that of host and app until the first byte. One core had one run. All are in ms.

| | Overhead before | After | CPU time | Slowest of 60 | Overhead on one core |
| --- | --- | --- | --- | --- | --- |
| Resume: Express | 20.6 (16.3–21.1) | 15.2 (13.4–15.7) | 46 → 37 | 39 → 35 | 42 → 32 |
| FastAPI | 21.7 (20.0–21.9) | 17.6 (16.2–18.4) | 52 → 43 | 106 → 77 | 48 → 37 |
| Django | 23.8 (22.9–24.2) | 19.1 (17.6–19.1) | 63 → 51 | 47 → 46 | 61 → 44 |
| Java | 33.1 (32.6–33.8) | 24.0 (23.6–24.6) | 86 → 68 | 50 → 46 | 80 → 58 |
| Next.js | 50.7 (43.5–51.4) | 34.4 (27.4–35.6) | 118 → 95 | 96 → 62 | 109 → 80 |
| Go | 11.3 (9.8–11.9) | 11.0 (9.2–11.3) | 21 → 21 | 18 → 19 | 17 → 17 |
| Warmed-up clone: Express | 7.9 (7.3–8.4) | 8.3 (8.0–9.2) | 27 → 27 | 13 → 14 | 22 → 24 |
| FastAPI | 13.6 (11.2–14.0) | 12.6 (11.6–12.8) | 42 → 38 | 23 → 18 | 36 → 30 |
| Django | 11.8 (10.4–12.3) | 12.3 (9.5–14.0) | 41 → 39 | 31 → 19 | 35 → 32 |
| Java | 31.1 (27.4–36.2) | 20.5 (18.5–21.7) | 78 → 62 | 45 → 55 | 47 → 44 |
| Next.js | 22.6 (20.7–23.6) | 22.1 (20.1–23.4) | 79 → 77 | 63 → 44 | 66 → 55 |
| Go | 6.7 (6.1–6.8) | 7.6 (7.2–7.7) | 15 → 15 | 17 → 19 | 11 → 11 |

**Only the clones of Go and Django meet their median targets.** Go's clones lost 0.9 ms in all three pairs, probably to the registration for tracking, which pays
only on unseen routes. Java's slowest clones became slower, which is unexplained. Clones without a warm-up that were then suspended gained 5 to 25%.

## Small changes

| Change | Gain |
| --- | --- |
| One `writev` for each store, without go-fuse's request objects | 1.5 to 3 ms of CPU time |
| Decoding buffers in huge pages | FastAPI: 0.7 ms, and 1.4 ms of CPU time |
| A resume loads its written pages first, and copies them during the rest of the load | Express 0.9 ms, Django 0.7 |
| It loads its own pages while it reads the indexes of its bases | Express 0.2 ms, Django 1.2 |
| Later stages resume only after the first connection, and are polled every 0.5 ms | Not measured alone. By reading, a second worker could take the first request |
| No `FADV_DONTNEED`, which waits for every CPU, on a file that was read only directly | Not measured alone |

## Rejected

| Option | Result |
| --- | --- |
| Loading written pages first in clones | No gain: the load already occupies all four cores, and shorter runs cost 1 ms of CPU time |
| Reads of half or twice the size; 4 or 12 workers; no bound on decoders | Half was up to 1 ms slower; the others were equal |
| Pre-faulting the runtime's files during the load, or not at all | Within the noise |
| Storing a Go executable in the image | Clone 7.3 → 5.9 ms, resume 11.1 → 8.0, at about the same CPU time. But each image and copy would hold the executable, and a busy host is limited by CPU time |
| Reading that executable ahead on several threads | No gain, probably because its 7 to 9 MB wait for the disk |
| `--max-semi-space-size=1` for Node | The same pages and times |
| Starting the app before the load has ended | Not built: a store can block unkillably once the app runs ([361](361-pager-failures.md)), and it saves no CPU time |
| Decoding written pages into anonymous memory; large folios | Not built: runs have two pages, so the added mappings would cost about what they save |

The guard took at most 1 ms of CPU time in the later profiles, so its calls are unchanged. Nothing was done about collections that a clone repeats in its next requests.
