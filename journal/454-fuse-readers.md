# 454: Fewer FUSE readers, and less prefetching without idle CPUs

## Problem

The slowest wakes are a route's first use and bursts ([452](452-cost-of-misses.md), [460](460-slowest-wakes.md)). Such a wake has 40 to 70 misses, but their
prefetches are 300 to 1,000 FUSE requests, one for each run of absent pages. go-fuse keeps up to 17 threads in `read`, so nearly every request woke one.
It already replies on the thread that read the request. No option sets the count, and `MaxInflightRequestBytes` would let delayed reads block all others.

## Method

`TestLab` and all switches are in the commit 9264105. It uses the real driver on four cores of an eight-core VM, or on one, while other cores ran
another such test. Express, FastAPI, Django, Java and Next.js each have one evicted image; their files and runtimes are cached. Variants share the image and alternate.
Each wake requests a route for the first time: a clone's warm-up omitted it, and a resume had served another twice. A burst wakes all five apps, and its latency is their mean.
Cells are medians of **the first byte / the host's CPU time until then**, in ms. Equal variants differ by up to 16%, and the VM's speed varied twofold between runs.

## Options

Clones on four cores, 16 wakes per app. The last five rows add to the third.

| Variant | Alone, mean of the apps | Burst | Remark |
| --- | --- | --- | --- |
| go-fuse's loop | 77 / 132 | 164 / 524 | 1,050 to 1,600 context switches per wake |
| Our loop, up to 17 idle readers | 70 / 126 | 148 / 487 | |
| **Up to two idle readers; the last one starts another** | 63 / 99 | 171 / 492 | 370 to 580 |
| One idle reader | 78 / 119 | 234 / 594 | Every request starts a goroutine |
| Exactly two readers | 69 / 97 | 198 / 459 | Two blocked reads would stop the pager |
| Exactly one, which polls for 200 µs after each reply | 85 / 99 | 307 / 474 | Misses queue behind prefetches |
| Polling for 200 µs | 62 / 110 | 150 / 460 | The kernel still wakes the other reader |
| A cache of 16 decoded chunks | 63 / 102 | 164 / 502 | Decodes 30% fewer pages, without a gain |
| No read of the whole file | 66 / 108 | 166 / 470 | A burst reads 51 MB instead of 84, and is no faster |
| The window grows from the 96th miss, not the 20th | 62 / 88 | 146 / 362 | Express alone was 10 to 24% slower in all four runs |
| A region's second miss decodes it, with no window | 68 / 79 | 150 / 349 | Two to three times the misses |

Larger requests were not built: the kernel ends one at each cached page, and a store can block unkillably ([361](361-pager-failures.md)).

**Wrong guesses:** I expected repeated decoding to matter, and fewer readers to shorten bursts. Probably a busy CPU has few idle threads to wake anyway.

The wide window pays only if idle CPUs decode it. So the 20th miss now counts the wakes in progress, and the window grows late if they are at least as many as the CPUs.
Only one and five wakes, on one and four cores, were measured.

## Each change

| | Wakes | Before | Two idle readers | And the late window |
| --- | --- | --- | --- | --- |
| Clone: Express | 28 | 117 / 163 | 93 / 103 | 91 / 100 |
| FastAPI | 28 | 130 / 202 | 107 / 130 | 99 / 128 |
| Django | 28 | 155 / 252 | 120 / 163 | 119 / 161 |
| Java | 28 | 138 / 214 | 110 / 147 | 111 / 154 |
| Next.js | 28 | 187 / 271 | 142 / 188 | 132 / 186 |
| Burst of clones | 28 | 238 / 701 | 220 / 592 | 222 / 492 |
| Resume, mean of the apps, two runs | 10; 12 | 123 / 169; 97 / 145 | 94 / 118; 72 / 102 | 93 / 115; 77 / 109 |
| Burst of resumes | 10; 11 | 206 / 545; 181 / 524 | 199 / 489; 179 / 449 | 180 / 411; 170 / 401 |
| One core: clone, mean of the apps | 17; 17 | 138 / 96; 153 / 105 | 143 / 101; 152 / 106 | 126 / 82; 125 / 83 |
| One core: burst of clones | 17; 17 | 522 / 505; 499 / 517 | 552 / 537; 590 / 537 | 532 / 428; 582 / 471 |

A single wake on four cores is the same in the last two columns, which shows the noise.

**Bursts on one core became 2 and 17% slower**, although they use less CPU time. The readers cause that, also in a third run (560 → 692), and it is unexplained.
The p99 of the real mix was not compared.
