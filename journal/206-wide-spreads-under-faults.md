# Wide spreads at the cap and under faults

## A recall that never ended

A service with a cap of 5,000 reached it while it spread to 64 hosts. Three seconds later it had 500 requests open, but the total recall continued and the home used all of its CPU.
A recall could end only while no probe round was in progress. Without reserves every request is queued and needs a verdict, so under load one round followed another.

The end is now tested between any two rounds. A holder in a spread of n hosts also reports unprompted at most every n ms, and not once per request.
Simulated with ten hosts, the two changes cut the messages at the cap from 23,361 to 17,812. Below the cap again, there were 4,480 a second before and are under 100 now.

Whether this had a part in the collapse of entry 193 is unknown.

## The collapse did not reproduce

`5381880` refused nothing in `TestSlowMachinesFaults`, even with 60 hosts or at 17,000 requests/s. It did show the symptom of entry 193: in nearly every second the slow requests
were on the busiest service's home and replicas. Here 31 routers send and no machine has three hosts, so the home recovers.

p99.9 in ms. No run refused a request. The new versions include entries 200 and 205, and were not measured apart from them.

| Scenario | Version | Ramp | Steady | Power loss | Partition |
| --- | --- | --- | --- | --- | --- |
| `busy` | `5381880` | 8,415 | 3,893 | 1,467 | infinite |
| | `f1c3041` | 3,569 | 1,328 | 1,177 | 3,314 |
| | `bf9e079`, before entry 200 | 1,002 | 141 | 269 | 1,092 |
| | `ff74dc6` | 160 | 192 | 170 | 368 |
| | `85e85ce` | 573 | 450 | 334 | 1,036 |
| `home` | `f1c3041` | 2,896 | 404 | 2,121 | 707 |
| | `ff74dc6` | 158 | 136 | 240 | 373 |
| | `85e85ce` | 342 | 134 | 271 | 438 |
| `holders` | `85e85ce` | 312 | 263 | 264 | 570 |

The machine was shared, and the runs of `85e85ce` had higher medians too (busy: 18 against 14 ms). One run each cannot tell that from a regression.

In the partition, `host_lost` takes 0.06 to 0.09% of the requests, which leaves almost nothing of the 0.1% for slow ones. The test needs about a second to cut a zone off,
and requests that are delivered in that time lose their responses. The power loss is measured from its completion, so most of its `host_lost` are in no column.

## A stricter choice of holders

A host's queue is the sum over all routers, so one router sees only one or two of its requests. Commit `7985994` skips a holder at one unanswered request of the service.
p99.9 in the partition was 664 against 368 ms (`busy`) and 386 against 373 ms (`home`), so it was reverted.

## Open

- Hosts are selected without regard to zones, so a small spread can lose most of them at once.
- In an overload of the whole cluster, rising latency makes every service heavy by its open requests, and it spreads to hosts that are as busy. Without that rule, one run had
  156 restores and not 227, and more goodput. But an app that needs 100 ms of CPU per request spreads only by that rule, and a home knows the load of no host outside its spreads.
