# Clone, boot or resume

`cirrus-bench real-mix`, one host on 4 cores, a distinct image per service (sizes in 381), files evicted. Cells are the p50 overhead of a wake in ms.

## On a quiet machine, beside 5,000 requests a second

36 services, eight earlier wakes (one for boot), and only 7 to 11 samples per cell. Commit a5babb9, before the readahead of mapped files.

| | `--start-mode boot` | `--suspend always` | Default, two runs |
| --- | --- | --- | --- |
| Express; with a database | 487; 657 | 20; 31 | 18, 13; 55, 33 |
| FastAPI | 367; 672 | 29; 70 | 30, 39; 55, 103 |
| Django | 598; 638 | 57; 100 | 44, 36; 110, 59 |
| Java | 429; 1,054 | 44; 71 | 38, 42; 71, 57 |
| Next.js | 1,741; 1,821 | 63; 93 | 83, 68; 84, 80 |
| Go | 33; 56 | 10; 23 | 10, 10; 22, 23 |
| All: p50 / p99 | 598 / 4,611 | 45 / 214 | 46 / 373, 43 / 217 |
| Seven at once: p50 | 1,623 | 161 | 175, 211 |

The boot run skipped 17 wakes for lack of a dormant service. Both runs with `--suspend never` exceeded a run timeout that was set too low, and gave nothing.

## Without suspension, on a shared machine

24 services, wakes 2 to 8 without background traffic, 14 samples per cell. The two runs were simultaneous, once, at a load average near 200, with the readahead.
The disk was full around their start.

| | `--suspend never` | `--suspend always` |
| --- | --- | --- |
| Express: clone; boot with a database | **16**; 396 | 20; **31** |
| FastAPI | 38; 568 | 34; **49** |
| Java | 82; 646 | **39**; **80** |
| Go | **11**; 53 | 14; **18** |
| Django: clone; clone that connects at a request | **22**; **46** | 42; 56 |
| Next.js, likewise | 125; 114 | **67**; **59** |

A resume beats a boot by 3 to 13 times, halves the wake of Java and Next.js, and loses to a cheap clone. It also costs a checkpoint. So `auto` suspends boots and costly clones only.
**The target of 20 ms at p99 is missed.** Probable causes, not separated: a boot's first image has no working set, each route's first use misses pages and runs
cold code, and checkpoints compete for the four cores. The share of wakes that boot was not counted.

## Policy

| Question | Choice | Alternatives |
| --- | --- | --- |
| Which clones are costly | CPU time from 10 ms after the restore to the first response, per request, of 30 ms or more | The deploy's trial sees only `GET /`. Total CPU time counts garbage collection |
| An explicit `--start-mode` | Turns `auto` off | Its user asked for that start at every wake |
| The deploy's instance | Suspended if a readiness path made the probe unnecessary; otherwise one more boot, if boots take under 3 s | The probed instance has handled a request that nobody sent, and could flush its effects later. Suspending the first boot would keep its lock from the second |
| Which entry a wake may use | Equal service ID, revision and snapshot key | A failed deploy's revision number is used again |
| A peer sends or closes | Always stop | Sleeping on stalls the peer, and apps mishandle a closed pool (7 of 34 in the prototype). So an app whose HTTP keep-alive connection expires during the sleep still boots |
| A resume fails in the restore program | No suspension of that revision for an hour | An image cannot be tested, since it is single-use. Each failure loses a SIGTERM |

Open: an app that boots because of a connection never gets the trial of a long sleep, so its fixed-rate timers replay up to six hours of ticks.
