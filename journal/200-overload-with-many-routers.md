# An overload behind many routers

## Problem

`TestSlowMachinesOverload` sends 5,400 requests/s to 100 services, through 48 routers to six hosts with 1/6 of a CPU each. On `f1c3041` it collapsed.
In 9 s of one run the hosts completed 11,833 requests, rejected 22,218, saw 7,566 canceled and opened 13,714 app connections.

| Cause | Change |
| --- | --- |
| Each router could keep one request per service on each host, and retry every 100 ms | A pause that rejections lengthen and responses shorten |
| A loop shed only after 500 ms of backlog, and only while more arrived | Whatever has waited 100 ms returns to the router. The detector is gone |
| A router kept sending to a slow host for 250 ms | An unanswered ping starts the throttle after 50 ms |
| Each service on each router had to wait 3 s for itself, and again after every gap in its refusals | A queue that has grown for 3 s marks its hosts, for all their services |
| Slow answers on new connections made the host close idle ones, as if the app lacked threads | It waits twice as long as kept-alive connections take, up to 1 s |
| Hosts read an ACQUIRE together with its reset, so they neither served nor rejected it | No failover between hosts that keep returning from silences |
| Queues in instances were rarely detected | [201](201-queues-in-instances.md) |

Only the failover rule was measured alone, once, with 24 hosts on one CPU: 160,719 canceled requests in 54 s before it, and 10,351 in 30 s with it
(8 nodes did not answer the scrape in either run). Served p50 there is still 6 to 13 s, and refused p99 11 to 20 s, at about twenty times the goodput.

## Other options

| Option | Result |
| --- | --- |
| Credits from the host | Not built: a new frame, a write per credit, and credits that go unused when a router asks many hosts |
| A pause that the host chooses | Not built: it needs state per session and service, and the router's rule needs no protocol change |
| Windows that a lease frees | Used only until a host reports overload. A lease precedes the CPU work, so it bounds no queue |
| Refusing before 3 s | Not built: a service with a cap below 6,000 may start to spread only then |
| Any growth of 5% as a lasting overload | Refused 169 and 1,786 requests of a closed loop in two runs. The queue now needs 32 requests; no closed loop has been refused since |
| No spreading for "4 open requests at 4 requests/s" | One run: 156 restores against 227, and about 2,800 against 1,770 requests/s from 4 s to 10 s, on a CPU that was also 38% faster in the closed loop. Not kept, since heavy requests need that rule |

## Measurements

From 10 s to 20 s. Capacity is a closed loop of 360 connections after the same run. The machine was shared, and its speed changed by a factor of two
within minutes, so the ratio of goodput to capacity is uncertain. Old latencies include up to 53 s in the generator, whose 13,000 connections were all in use.

| Runs | Version | Goodput /s | Capacity /s | Served p50 / p99, s | Refused p99, s |
| --- | --- | --- | --- | --- | --- |
| Alternately | Old | 1,246 | 891 | 34 / 48 | 35 |
| | Old | 715 | 2,644 | 46 / 67 | 56 |
| | Old | 1,112 | 1,527 | 33 / 54 | 40 |
| | New | 3,755 | 3,314 | 0.08 / 0.94 | 0.73 |
| | New | 1,287 | 1,738 | 0.37 / 7.2 | 0.23 |
| | New | 1,554 | 1,774 | 0.21 / 1.07 | 0.15 |
| Side by side, before the rule of 32 | Old | 1,417 | 3,202 | 25 / 42 | 29 |
| | Old | 905 | 2,726 | 33 / 52 | 40 |
| | Old | 1,284 | 1,958 | 24 / 47 | 35 |
| | New | 2,989 | 2,343 | 0.07 / 0.49 | 0.15 |
| | New | 1,530 | 1,206 | 0.21 / 1.41 | 0.15 |
| | New | 1,502 | 2,190 | 0.23 / 1.25 | 0.15 |
| Beside closed loops that served 2,858 and 2,260 | New | 2,333 | 2,426 | 0.10 / 0.49 | 0.15 |
| | New | 2,278 | 2,338 | 0.10 / 0.59 | 0.15 |

Requests of the first 2 s still take 3.4 to 16 s at p99 if served, and 4.5 to 8.4 s if refused. Goodput is low for about 10 s, while services spread to hosts that are just as busy.

Warm CPU per request (`bench/workloads/hot.json`) was 53, 54 and 52 µs before, and 52, 53 and 54 after. Its p99 was 2.3, 3.0 and 2.4 ms before, and 10.6, 3.0 and 5.1 after;
the generator's own lag was also higher in those two runs.

## Cut streams

| Load | Streams that `5381880` cut |
| --- | --- |
| 1/18 or 1/48 of a CPU per host | None |
| 12 hosts that compete for one CPU | None |
| 24 such hosts | 96 of 384 |
| 1/144 of a CPU per host (`TestSlowMachinesStarvedHostsCutNoStream`) | 192, 96 and 155 of 192 |

In the two runs whose logs I read, routers had ended sessions for unanswered pings, as on 721 machines. The new code cut none in three runs of the last row and two of the third.
`f1c3041` cut none in one run of the last row's draft, so the changes of [192](192-overload-collapse.md) had already fixed this.
