# 194: Independent check of the promises

A model that wrote none of the code checked the record of the 721-machine run, and then recorded new runs on one machine.

## What is promised, and the evidence

| Promise | 721 machines (5381880) | One machine |
| --- | --- | --- |
| 1. One result, no replay; `Cirrus-Delivery` is true; errors have `Retry-After` | Kept, for 6,953,562 deliveries | Kept |
| 2. A stream is cut only by a fault on its path, and never ends cleanly then | Kept; 18,345 cuts, each on a failed path | Kept, but not for the documented 6 s and 20 s |
| 3. Deploys are durable and visible at once; a connection keeps its revision | Kept, on little evidence: 83 responses after 232 deploys | Kept |
| 4. The cap is hard, and nothing below it is refused without a fault | No service reached its cap; no 429 | Kept |
| 5. An idle service has no process | Two of 227,306 sightings are undecided; the recording ends under load | Kept |
| A default deploy shows no request of its own to an instance, the log or an outside server | | Kept |

## The 721-machine record

`cirrus-check verify` ran with the planned faults only. Seven of 50 histories had lost their ends; 7,241,066 requests and streams remained.
T is the start of the load. Power was lost from T+59, and zone c was cut off from T+104 to T+135.

- **70,934 "no result from a working router".** Every one is `connect: cannot assign requested address`, on the 16 generators of zone c,
  from T+119.8. Their routers held each request for 10 s, so the open-loop generators used up their ports. No packet reached a router.
  The rule stays: a checker that excused failed connections would also excuse a router that accepts none.
- **556 "instance of an idle service"**, all after T+150, when other loads ran. The histories of those loads explain 554. The other two
  are in one sample each, at T+206, in a load of which 44 of 50 histories are missing.
- The reported ages, up to 5 minutes, first looked like a leak. The likely cause is that a process now starts in the sandbox pool, long before
  its restore. That can only add reports.
- The test network's three unplanned faults were not needed to explain any report.

New requests through the routers of zones a and b, in ms from the scheduled time, less the app's delay. A failure counts as infinite.

| Period | Requests | Failed | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| Before T+30 | 707,114 | 0 | 7.7 | 218 | 1,008 |
| T+30 to T+59, warm | 1,160,362 | 0 | 7.9 | 68 | 586 |
| The same, to dormant services | 3,895 | 0 | 18.1 | 98 | 547 |
| The same, restores of active services | 184 | 0 | 452 | 992 | 995 |
| T+59 to T+103 | 1,771,056 | 3.47% | 8.4 | infinite | infinite |
| The same, without the busiest service | 1,573,041 | 76 | | 137 | 598 |
| T+103 to T+135 | 1,174,348 | 0.037% | 7.2 | 381 | 2,294 |

The target of 500 ms at p99.9 was missed in both fault periods, and before them.

The worst findings were not violations, because any host fault explains any 503:

- The busiest service refused 61,383 of these requests, most between T+73 and T+94. Entry 193 has the cause.
- One service was `unavailable` from T+63 to the end, and served again in a later load. Inferred, since placement was not recorded: it lost all
  its replicas, the dead router could not report their slots, and the partition removed the controller majority before they were declared dead.

A stricter rule needs each service's hosts over time, which only the platform knows, and the checker takes no input from the platform.
[Guarantees](../docs/using/guarantees.md) now states the limit.

The routers' logs also had about 27,000 "too many open files" in the threefold overload; see entry 192.

## New runs on one machine

The extra scenarios were compiled into `test/fault` with `-overlay`. They take minutes, so they are not in the suite.

| Scenario | Result |
| --- | --- |
| Both random schedules, seeds 7100 to 7105, at 97532f6; then ten with seeds from the clock, the last three at 6594f93 | No violation |
| h2c, and HTTP/2, HTTP/1.1 and WebSockets over TLS 1.2 and 1.3: rollouts, kills and 22 s pauses of a router and a host, a 3 s pause, a power loss. About 20,500 requests a run | No violation |
| 1,200 requests/s to one service while all hosts pause, its replicas are killed, and a router is cut off | No violation; no failure from 4 to 7 s after each recovery |
| A Node app with default settings, also after a restart of the hosts and after the loss of their disks | Its memory, its files, the log and an outside server had only the clients' requests |

The HTTP/2 client repeats a request with the same ID after GOAWAY or REFUSED_STREAM, so a false "not processed" would appear as a replay.
A router changed to end failed streams with END_STREAM got 68 violations, so the scenario can fail.

### Quiet sessions end early

The docs said that a path fails after 6 s of loss or a pause of 20 s. Both timeouts count from the last input, and a quiet session pings only after 2 s.

| Fault | Quiet streams cut |
| --- | --- |
| Loss for 3 s / 5 s | 0 / 7, of 26 |
| Pause for 17 s / 19.5 s | 0 / 8, of 13 |

To survive 6 s of loss, a session must wait 2 s for the ping, 6 s, and 1 s for the retransmission. That is 9 s, and the target for releasing a dead
router's leases is 8 s. Twice the pings would only just meet it. The intended timeouts are "about 6 s" and "about 20 s", so the timers stay,
and the docs now give both bounds. Neither alternative was built.

### The rewritten window test

`TestCanceledAndRefusedUploadsReturnTheConnectionWindow` now counts the returned bytes. Its old form sent 10 MB, which could not exhaust
today's window of 64 MB. With each of four releases of the connection window deleted in turn, the new form failed three times. It missed DATA
on a closed stream, and had dropped the check for `FLOW_CONTROL_ERROR`. It has both now, and fails for the fourth deletion too.
