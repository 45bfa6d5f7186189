# Starting a spread on slow machines

## The timeline

`TestSlowMachinesSuddenLoad` takes one service to 10,000 requests/s on 72 hosts with a sixth of a CPU each. A temporary build logged each step with the process's CPU time,
and `perf` sampled the home, the standby and four holders. The code of `f1c3041` refused 477 requests in that run.

| Time | Event | Cause |
| --- | --- | --- |
| 0.26 s | The home measures 5,805 requests/s and selects 30 hosts | The rest were unread |
| 0.31 s | They have the shard record | The controller took 50 ms; I had expected it to matter |
| 1.0 s | They are asked to warm up | A round trip through the home, which spent about 4 ms of CPU per holder: a TLS handshake in each direction and an HTTP/2 call per message. Its event loop had only 18% |
| 1.4 s | The home selects 34 more | |
| 1.9 s | The first wave is warm | 80 ms of CPU for the artifact, and only then the snapshot |
| 3.9 s | 26 hosts are announced | The second wave's handshakes delayed the first wave's reports |
| to 11 s | The first three hosts serve backlogs of thousands | Windows in the routers; entry 200 |
| 7.3 s | A total recall at a third of the cap | Entry 206 |

## Changes

Each row adds to the one above, and has one run unless it lists several. Runs of one build differ by about 0.3 s.

| Change | 50 hosts announced or answering | p99, first second | Second second | Refused |
| --- | --- | --- | --- | --- |
| None | 4.6 s | 10.4 s | 6.5 s | 477 |
| One TLS connection per pair of hosts, with a line per batch. The shard record names the service, so holders fetch artifact and snapshot at once. Not measured apart | 2.2 s | 4.3 s | 1.8 s | 0 |
| The routers' throttle of entry 200 | 2.4 s | 1.2 s | 0.65 s | 0 |
| The first spread is doubled | 1.1, 1.2 s | 1.4, 1.3 s | 0.27, 0.39 s | 0 |

The first estimate was anything from 4,750 to 13,977 requests/s. A second one 150 ms later is useless (0 to 2,195), because routers then hold nearly everything.
Hosts that had just downloaded reported busy, which grew a spread for 1,800 requests/s to 44 hosts. Ignoring that sample gave 22.

The final comparison alternated:

| Version | 25 hosts answer | 50 hosts | p99, first second | Second | Third | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| `f1c3041` | 2.1, 2.4, 3.6 s | 3.7, 4.9 s, never | 4.2, 5.8, 5.8 s | 3.7, 5.3, 6.1 s | 0.6, 4.2, 6.3 s | 0, 344, 0 |
| `85e85ce` | 1.0, 1.2, 1.3 s | 1.2, 1.4, 1.6 s | 1.1, 1.2, 1.5 s | 0.31, 0.61, 0.82 s | 66, 66, 75 ms | 0, 0, 0 |

With every second node at `f1c3041`, 50 hosts answered after 3.4 s and 30 requests were refused: the versions work together.

The limit is now 0.1 s to measure and 70 to 100 ms of a holder's CPU, which is 0.4 to 0.6 s here. Most of that is the artifact: page allocation, Zstandard and RPC buffers.

## What failed

| Attempt | Result |
| --- | --- |
| No shedding by the scaler (`surge.go`), since routers now throttle by themselves | Equal in one run with a lucky first estimate. With doubling, 50 hosts answered after 2.1 and 1.8 s against 1.1 and 1.2 s. It stays |
| Spread freely if requests still arrive after 750 ms | A ramp no longer waited 3 s on its home. But routers report held requests for seconds, so 5,000 requests in 100 ms started 75 instances where 11 are allowed. The test on fast hosts passed. Now that rule grants only the hosts that the cap leaves room for: 2, 5 and 6 instances (`f1c3041`: 13) |

Holders used to be listed while the burst rule still held a service back. That saved 50 ms and would now make every burst start downloads, so it is gone.

## Open

With a cap of 5,000, the home waits for 6,000 requests, which costs about 0.6 s. Nothing was refused in three runs with the throttle of entry 200; before it, 3,503 requests were.
