# Refusals beside a loop with room, and a loop too many

## `no_capacity` in the standard mix

The mix on 18 cores of a loaded machine reproduced the refusals of [130](130-against-the-baseline.md): 974 in one run.
The host's counters attributed all of them to the backlog ([120](120-overload.md)): 386 arrivals and 588 evictions, and no
failed restore. The mix needs about 15 cores, so the overload was real. But a log of each 25 ms interval in another run
showed three host loops saturated, with iterations of up to 33 ms, while the fourth was mostly near 70%.

| Defect | Fix |
| --- | --- |
| Streams stay on the first loops, but requests were spread evenly | A loop far above the least busy one diverts its placement keys |
| A host reported a loop only at 1.5 times the mean, which three busy loops of four cannot reach | It compares with its least busy loop |
| An iteration longer than an interval read as 170% and then 0% | The excess carries over |
| By the mean, one saturated and one quiet loop count as underloaded (from the code, not observed) | A saturated peer keeps the set's size |

Unit tests cover each. No gain was isolated, and with the machine more loaded still, the mix again had refusals (7,430).

## The hot service stayed on two loops

`hot.json` cost either about 58 µs or about 90. Any stall added a second loop, and its removal needed ten intervals
in a row below 40%, while two loops ran at about 48%. It now needs a mean below 55% over 250 ms.

| µs CPU per request | Shared machine | Idle machine |
| --- | --- | --- |
| Before | 89 / 61 / 91 | |
| With only the fixes above | 92 / 91 / 93 | |
| After (not alternated with those) | 66 / 60 / 62 | 55 / 57 / 77, and 55 to 60 in six more |
| After, growing after 100 ms instead of 50 (not kept) | | 53 to 58 in six |

So that the mix does not oscillate under the new rule, a loop stays active for every 3,000 connections, down from 5,000.
Growing at 45% utilization gave the mix a warm p99 of 4.1 ms for 614 µs, more than nginx (one usable run).
