# 362: Which pages a wake loads

Figures are from `TestLab` in the commits 68a77ec and 54271c0, which also have every rejected switch. It uses the real driver without a
router, on 4 idle cores. Apps are those of `bench/realapps`, with a secret and 50 warm-up requests for each of five routes. Each variant has one image;
the image and the app's files are not cached, the runtimes are. Cells are the median first byte in ms, of 25-30 wakes after 12
earlier ones, with the variants interleaved. Equal variants differ by up to 1 ms, and two builds of one app by up to 3. Node ran with
`--no-memory-reducer`: with the reducer, Express loaded 13 MB instead of 6 and took 18 ms instead of 9.

## The roofline

| | Express | FastAPI | Django | Java | Next.js | Go |
| --- | --- | --- | --- | --- | --- | --- |
| Loaded, MB | 5.8 | 9.0 | 7.6 | 16 | 28 | 1.0 |
| 4 cores | 9.4 | 13.4 | 11.2 | 31 | 28 | 4.0 |
| The same with the image in memory | 5.8 | 8.7 | 7.0 | 24 | 15 | 2.4 |
| 1 core | 19 | 30 | 23 | 53 | 46 | 5.5 |
| The same with the image in memory | 7.7 | 11 | 10.5 | 32 | 15 | 3.6 |
| Seven at once on 1 core, until the last | 119 | 202 | 194 | 421 | 328 | 33 |

Loading costs 1.5-2 ms of CPU per MB. In a profile, 60% of it is the insertion into the page cache, 25% LZ4, and
4% go-fuse, so the library stays. The remaining lever is the number of pages. Java's floor is its timer threads after five minutes asleep.

## Each change alone

| Change | Without | With |
| --- | --- | --- |
| One recorded instance for each path, not one for all 250 requests | Django 28 (40 MB), Next.js 29 (43 MB), FastAPI 11.6 | 9.3 (7.7 MB), 20 (22 MB), 12.1 |
| Learning from wakes | Express 16, FastAPI 32, Java 111 | 9.4, 13.4, 31 |
| The same, when the warm-up had one route of five | Express 28, Django 31, Next.js 92 | 10.3, 12.7, 25 |
| A recorded instance after a simulated sleep: misses of the first wake | FastAPI 122, Java 400, Express 44 | 4, 86, 19 |
| The same: first wake | FastAPI 24, Java 51 | 14, 33 |
| Only the first worker resumes before the request | Django 15.5 (14 MB); on 1 core 36 | 9.3 (7.7 MB); 23 |
| Reading the used parts of the app's files, not 2 MiB folios | Go 7.4 (18 MB); on 1 core 9.2 | 6.1 (6.4 MB); 7.2 |
| Loading the Hot and Startup tiers together | FastAPI 13.4, Django 11.2 | 12.8, 10.8, which is within the noise |

## Learning

A preloaded page causes no fault, so its use cannot be observed, and the set only grows. A page costs about 6 µs at each
wake, and a miss 150 µs, so a page pays if one wake in 25 uses it. A wake therefore extends the set only if it missed
6 pages for each earlier extension. Only misses before the first response count: 200 further requests triple the set.

The set is a second page file beside the snapshot, with copies of the pages. Rewriting the snapshot would write three times as
much, and make the store verify it again. A list of page numbers would need hundreds of scattered reads.

Open: one wake that includes a full collection enlarges the set for good, and a standby has only the deploy's set.

## What did not help

| Try | Result |
| --- | --- |
| No pre-faulting, which the prototype chose for 1 core | No gain there (FastAPI 24.4 against 24.5), and 3-6 ms slower on 4 cores |
| One pre-faulting thread on 1 core | No difference |
| Splitting the large folios of the app's files before the recording; `MADV_RANDOM` on them | The same bytes read, and the same time |
| Storing the app's executable in the image, for an exact set | Not built: `MADV_DONTNEED` on its text would yield zeros |
