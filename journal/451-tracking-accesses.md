# 451: An exact record of the pages that a resume accesses

The method is that of [450](450-cost-of-one-wake.md).

## Problem

A read fault maps 16 cached pages, so a page table proved only that a page was *not* read. Resumes evicted pages at random, loaded two
to three times what they used, and still missed 6 to 40 pages in each wake ([364](364-resume-working-sets.md)).

| Option | Result |
| --- | --- |
| Accessed bits | Not built: they are readable per page only with idle page tracking, and fault-around sets them too |
| Leave one page of each window unmapped as a probe | Not built: about 16 wakes to examine each page once |
| Leave some pages unloaded, and count the misses | That was the old design |
| **Register the areas with a userfaultfd in write-protect mode** | Chosen. The kernel then maps single pages. Nothing is protected, so no fault waits for anyone |

The sandbox still forbids the system call. The host passes `/dev/userfaultfd` to the restore program, and each process sends its userfaultfd into a socket
that nobody reads. Both descriptors are closed before the barrier. The host reads the page tables 2 ms after the first response, for 1.5 to 4 ms of CPU time, and closes the socket.

Typical wakes access 4.5 MB of Express, 6.3 of FastAPI and Django, 8.8 of Java and 15 of Next.js.

## The policy

A simulation on traces of 42 resumes of each app, the first eight omitted. Cells are the mean pages loaded / regions of 128 KiB missed.

| Wakes that a page stays after its first, second and later accesses | Express | Java | Next.js | Cost of all six apps, if a miss costs 40; 130 pages |
| --- | --- | --- | --- | --- |
| 1, 2, 4 | 1,360 / 20 | 2,932 / 34 | 5,024 / 34 | 18,500; 30,900 |
| 2, 6, 12 | 1,629 / 13 | 3,844 / 17 | 5,533 / 20 | 18,400; 25,800 |
| **4, 12, 20** | 1,784 / 11 | 4,455 / 13 | 5,961 / 15 | 19,300; 24,900 |
| 6, 24, 48 | 1,957 / 10 | 5,249 / 8 | 6,449 / 12 | 20,900; 25,700 |

**I expected exact sets to halve the load. They cannot:** consecutive wakes of one route differ by 50 to 700 pages, because allocation moves on and compilers run.
The optimum is flat, and Java still loads twice what it uses. Adding the pages after a new one, or filling gaps, changed the cost by under 2% or raised it.

## Each change

| Change | Before | After |
| --- | --- | --- |
| Tracking, with loads of only the needed chunks of a base: MB loaded | Express 11.1, Django 13, Java 21, Next.js 30 | 7.7, 9.2, 21, 25 |
| The same: overhead, ms | 19.8, 23.5, 34.6, 55.7 | 16.3, 19.4, 27.7, 37.1 |
| Prefetching at a region's first miss, which no longer enlarges the set: mean misses | Express 23, Java 14, Next.js 32 | 8, 5, 7 |
| The same: mean overhead, ms | 20.4, 29.9, 42.5 | 17.9, 29.3, 40.9 |

## Rejected

| Option | Result |
| --- | --- |
| Tracking a clone from its start (5f1e03f) | 1,566 faults instead of 929, and 2 ms more for Express. Clones register after the pre-faulting, which tracks only what they prefetch, for 0.4 to 1.8 ms |
| Pre-faulting a window if 70% of its pages are read regularly (017d59f) | A quarter fewer faults, and from 4 ms faster (Next.js) to no faster (FastAPI). But those pages never leave: Java stayed at 18.7 MB instead of 15.5 |
| The same at 100% | No gain |

Without the device, a mapped page counts as unused with probability 1/64. In one run, Express then loaded 10 MB, FastAPI 11 and Java 23, about as before.
