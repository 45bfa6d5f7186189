# 220: Which fault explains a refusal

## Problem

Any host fault explained any 503 or 429. On 721 machines the busiest service lost 5 of its 64 hosts, collapsed 14 s later, and the checker said nothing (entry 194).

## Options

| Option | Verdict |
| --- | --- |
| Sample homes and replicas from the API | Not built. The API is down in many scenarios, the large record has no samples, and the checker would trust the platform |
| A fault must hit a host that served the service | Not enough: 5 such hosts had failed. Also unsound alone: a standby serves nothing and holds a quarter of the cap |
| A refusal is wrong if the service answers others meanwhile | Not built. Unsound: a standby at the end of its share does both |
| A limit on the share of refusals | Not built. No document gives one, and a service with cap 1 rightly refuses everything for 38 s |
| **Observed hosts, with the documented shares, CPU headroom and death delay** | Chosen. [The fault suite](../test/fault/README.md) has the table |

The old condition is still necessary, so no refusal that was reported is now explained. The first draft replaced it, and was weaker in one case:
a long controller fault kept a short host fault in force.

Four things favor the platform on purpose. They come from reading the docs; none was needed to remove an alarm in a run.

- Faults that overlap a current one count with it. A restarted home cannot use the slots of a holder that is still silent.
- One response does not identify the home, since a stall of 250 ms sends it to the standby. Admissions must span 1 s.
- A host without a witness majority counts as failed.
- A service whose cap changes gets no bound from its shares.

## The 721-machine record

| | Before | Now |
| --- | --- | --- |
| Unexplained refusals of the busiest service | 0 | 94,703 |
| Of the other 199,999 services | 0 | 0 |

A separate count of that service's 503s before the partition gave the same number: the known 61,383 through zones a and b, and 33,320 through zone c,
which was still connected. So entry 194 understated the collapse by a third. The other two findings of that entry are unchanged.

The 96 refusals through zones a and b of the service that stayed `unavailable` for 68 s are still explained: its only observed host lost power, and both faults included a controller.

## False alarms

None in 24 recorded runs on one machine, at load averages of up to 680: 6 random schedules, 9 of entry 221, and one run each of several other scenarios with a host or router
fault. One more scenario among them, not in the suite, kept all three replicas of a service off for 70 s, to pass the time bound. The extra scenarios of entry 194 passed too.
The whole suite did not run.

## Not checked

- The failover times of 0.3 s and 8.5 s. The second depends on whether every router can report, which the list of faults does not show.
- While a partition or a fault of any controller lasts, there is no time bound.
- A drain or rebalancing that moves a home just before the new home fails could cause a false alarm. No scenario drains during a host fault.
