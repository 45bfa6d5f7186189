# 442: Keeping unchanged pages where they are

`TestCycleLab`, in commit 1347a00, runs 40 cycles of one app through the driver: a wake, four requests to a random route, and a suspension.
There is one image per app, read from disk. Figures are means of the last 37 cycles.

## Problem

Changed pages were already cheap to find: they are the private ones in `pagemap`. The cost was the full image that replaced the base every 7 to 18 generations.
It decoded and encoded every cold page. In a profile of Next.js, Django and Java, unchanged pages took 35% of the checkpoints' CPU time.

| Option | Verdict |
| --- | --- |
| Each generation refers to all earlier ones | Not built. It writes the least, but a wake would read its working set from many files, mixed with superseded pages |
| Copy compressed chunks into the full image | Not built. It saves CPU time and no writes, and a chunk's pages may have moved apart |
| Compare private pages with the base | Not built. A page is pre-faulted because the last wake changed it, so the base rarely has it |
| **A new base refers to the first one for cold pages** | Chosen. The format is unchanged, and a wake still loads from two files |

Each level follows the ski-rental rule, now with counted pages instead of half of the logical size.

## Result

| MB per generation, one run | Express | FastAPI | Django | Java | Next.js |
| --- | --- | --- | --- | --- | --- |
| A new base before | 6.1 | 8.8 | 31 | 12.5 | 19 |
| After | 3.0 | 5.8 | 4-15 | 8-10 | 9-13 |
| Mean before | 1.9 | 2.3 | 4.7 | 3.3 | 7.8 |
| After | 1.6 | 2.0 | 4.0 | 3.1 | 6.6 |
| The smallest generation, which bounds any such scheme | 0.9 | 1.4 | 1.7 | 0.8 | 2.9 |

On a slow VM, single pairs gave these CPU times for a suspension, with the faster parser below: Next.js 325 → 291 ms, Django 304 → 235, Java 232 → 219.
The 1,000 generations of entry 381 now write 2.2 MB each instead of 3.4, and **use up to 31 MB of disk instead of 24**, for the third file.

I expected more. Most unchanged pages are in the working set or were changed a few generations ago, so they are still copied.

## Other costs of a checkpoint

The rest is diffuse. Parsing `smaps` with `fmt.Sscanf` was 6%, and is replaced. Injected system calls are 9 to 20%. A blocking wait for them instead of polling gave
102 → 100 ms for Express, 88 → 84 for FastAPI and 104 → 94 for Go in single pairs, which is within the noise. It is in the same commit, and was removed.
