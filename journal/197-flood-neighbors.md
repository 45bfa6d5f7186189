# 197: Light services beside a flood

[224](224-refusals-beside-a-flood.md) found that the overload handling of [200](200-overload-with-many-routers.md) refused services that need almost no CPU. This entry replaces its decision.

`TestPeakFloodSparesLightServices` ran five clusters at a time on a shared machine. Each has about 11,300 light requests.

| Version | Light requests refused | Added p50 of the 4 s polls, ms |
| --- | --- | --- |
| `f1c3041` | 25, 487 | 480 |
| Before | 1,826 | 204 |
| A: the backlog rejects only from a standing or long queue | 1,454, 1,228 | 330 to 360 |
| A and B: a service inherits an overload after 1 s | 1,967, 1,449, 1,705 | 270 to 320 |
| The backlog never rejects | 407, 0; the flood's p99 rises to 7 s | 415 to 450 |
| Instances always have 1/8 of the CPU weight, alone | 541, 480 | 5 to 7 |
| A, B and C: that weight while a service is saturated | 117, 149, 64, 151, 240 | 4 to 7 |
| A, B, C and D: inheriting needs a recent rejection | 0, 0 | 4 |
| The same, with faster window growth (not kept) | 0, 0, 0 | 3 to 5 |
| A, B, D with weights of 1, 1/2 and 1/3 | 986; 1,179, 656; 0, 362 | 371; 77 to 152; 41 |
| **A to D, and the weight only for costly requests** | 0, 0, 101, 0, 265 | 4 to 8 |

I first blamed the rules for rejection. The cause was that the flooded instances starved the host process.

## The cost

In `SlowMachinesOverload` requests are cheap, and the host process is the bottleneck. With the weight (`8ecb837`), goodput was 1,507 and 1,258 a second.
In the same runs it was 1,725 and 1,657 without it, and 1,906 and 1,734 before all four changes. Smaller batches are the likely cause.

So the weight applies only if a saturated app needs over 250 µs per request. Goodput was then 1,897, 1,655 and 1,912, against 2,154 and 1,442 before all changes.

## Open

Two of five runs still refused light requests, so the test can fail. The threshold was tried only with the test app, with and without 1 ms of hashing.
