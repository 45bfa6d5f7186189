# Spreads with many routers

Two failures appeared with 50 routers and 2,001 hosts on one-core machines (`5381880`), and not with 2 routers. The fixes have not run at that size.

## A spread that routers forgot

The hottest service had 6,700 requests/s on 64 hosts. Its three replicas repeatedly got bursts of its traffic. For 20 s, two thirds of its requests were
refused or slow, while the other hosts were almost unused. On 8 routers, the three hottest services had 377 of the 416 requests above 500 ms before the
faults (0.15% of all), and 16,907 of the 17,078 slow or failed ones after the power loss (4.1%).

A host that left a spread named no holders, and a router took that for the spread's end. With 2 routers, another lease in flight restores the hint. With 50,
a router often has none, so it sends everything to the home. The home stalls, and the routers fail over to replicas that were evicted as busy, and so
know no spread either. The simulator reproduces the lost hint; the rest is inferred, since it has no model of queueing.

Now only the home ends a spread, and replicas and recent hosts know it. The home also does less: it leaves a spread of over 24 hosts, polls over 32 hosts half
as often, repeats a poll after 300 ms and not 50, and adds no holders when most seem silent. These four were not measured apart.

## A sudden load

At 10,000 requests/s, two hosts answered 467 requests in 3.5 s, in batches of about 64 to a few routers. Sixteen more hosts began at 3.9 s, and 50 were in use
at 5.4 s. 6,898 requests were refused. I suspected the routers' windows, but 39 routers had no response before 3.8 s. A controller was restarting and
first packets were slow; the logs cannot show their share.

| Defect | Evidence | Fix |
| --- | --- | --- |
| Each warm host made the home message all the others | Simulated: 105 messages per host for 50 hosts | Others hear of growth by half, or at the next poll: 16 |
| Requests in the event loop's backlog were not counted, so too few hosts were selected | The code; 18 hosts where 50 were needed | They count on arrival |
| The home accepted the flood until a detector fired, which took at least four rounds | Deliveries 0.25 to 1.5 s apart | The scaler sheds as soon as it has measured the rate |

## Measurements

`TestPeakSuddenLoad` with 40 routers shows no clear difference: p99 in the first second was 422, 821 and 1,241 ms before, and 450, 474, 650 and 768 ms after.
So a temporary build added 100 µs of CPU to each read and write of a host's event loop. 48 hosts shared 12 CPUs and got 6,000 requests/s through 40 routers; four
hosts lost power after 7 s. Versions alternated. `e0209b9` includes the changes of journal 192.

| Routers' CPUs | Version | p99, first second, ms | Second second | p99.9, 2 to 7 s | p99.9 after the power loss |
| --- | --- | --- | --- | --- | --- |
| 6 more | `97532f6` | 1,693, 1,634, 2,776 | 484, 677, 742 | 520, 330, 460 | 278, 276, 304 |
| | `e0209b9` | 737, 737, 802 | 109, 159, 210 | 165, 41, 52 | 277, 276, 276 |
| 2 more, all shared with other work | `97532f6` | 3,193, 3,009, 1,111 | 1,360, 826, 353 | 1,274, 648, 97 | 1,085, 287, 281 |
| | `4bab874`: no shedding or counting | 780, 803 | 572, 398 | 1,617, 169 | 1,077, 281 |
| | `e0209b9` | 965, 790, 749 | 600, 665, 147 | 453, 421, 87 | 381, 308, 282 |

No version refused a request or collapsed, so neither failure was reproduced in full. The power loss cost 7 to 27 `host_lost` per run.

At 9,000 requests/s, near the capacity of all 12 CPUs, the new version was **worse** in the only pair of runs: p99 2,912 and 1,562 ms in the first two seconds, against 2,063 and 789.
The cause is unknown.

## Open

- Only 24 to 28 hosts served the first second's requests, of the 30 needed.
- With a cap of 6,000 or less, the home neither spreads nor sheds a surge before 6,000 requests or 3 s.
- Hosts beyond the replicas still need a controller. If it takes over 3 s and the replicas lack the CPU, requests are refused.
- One small service was `unavailable` for the last 68 s of the load. Its host was fenced 18 s after its last response, but dead only after 110 s, not 38 s. A failed
  router prevents the count of open slots, so they stay charged until then. A zone partition and two changes of leader fell in that time, and probably restarted the death delay.
