# 450: The cost of one wake

## Method

`TestLab` and all rejected switches are in the branches `alt-pager-switches-1` to `-4` (5f1e03f, 299fda2, 017d59f, 2c44da4). It uses the real driver without a router,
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
**So warmed-up clones were already near what this design allows, and only Java's became faster.** Resumes had three further costs: pages that they did not need, misses, and prefetching
after the response. See [451](451-tracking-accesses.md), [452](452-cost-of-misses.md) and [453](453-java-timer-task.md).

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
